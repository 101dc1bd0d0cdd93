# 929: a cold start waited for a revoked broker that could not be given up

State: fixed.

**Found by** `python -m drills.procedures replace-gone --seed 129099`. A second broker was killed just after the revocation of one that was gone. The pool asked for `recover --without NAME`, which refused the name, so it stayed down.

**Cause.** A revoked broker leaves the roster at once, and its seat a moment later. The command knew names from the roster alone, and so did a running member that had no quorum.

**Fix.** The command also takes the names of the seats on that broker's disk. A member with no quorum counts a silent, revoked voter as stopped, which leads to the cold start where it can be given up.

**Rejected.** Giving up a revoked broker unasked: until it has left the cluster, its disk may hold the latest writes.

**Cost.** None.

**Test.** `test_a_broker_that_was_revoked_and_still_has_its_seat_can_be_given_up` in `tests/server/test_changing_brokers.py`.
