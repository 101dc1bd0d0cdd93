# 925: a first broker on an old disk acknowledged a revocation, and dropped it for the mirror

State: fixed.

**Found by** independent testing of the fix of 313. The revocation was lost, and the client's stamp then halted a ledger that had every job.

**Cause.** A ledger in doubt refuses only changes to jobs, but gives way to a mirror that has more.

**Fix.** Until it is witnessed, or has been compared with every mirror, it refuses every change. The exception is revoking the broker that has not been heard, which is the word that its mirror is given up.

**Rejected.** Carrying the dropped term's record over: the pool would not halt, and the revocation would be lost in silence.

**Wrong turn.** At first a broker that this very ledger had just enrolled counted as unheard, so `local up --brokers 3` of a stopped pool could not enrol the third. The tests caught it.

**Cost.** After a power cut that a controller and the second broker both fail to come back from, the broker must be revoked first.

**Test.** `test_a_ledger_that_may_give_way_to_its_mirror_acknowledges_no_change` in `tests/server/test_two_disks.py`.
