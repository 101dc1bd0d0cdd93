# 11734: waiting sizes times hosts' offers stall the leader

**Found by** an independent review of the fix of 11500, on the core alone. With 4,000 waiting sizes and 5,000 hosts on 50 campuses, a round of dispatch took 0.6 s. With 1,000 different offers among those hosts, as when their disks differ, it took 12 to 14 s.

**Cause.** Each line that had missed its turn was compared with each campus's every offer, before the first reservation was tried.

**Fix.** Lines are sorted out only until the round has made its reservations. Which offers suit a job is worked out once for all its sizes. A round makes at most 40,000 such comparisons, and 10,000 for one user. That round now takes 0.1 to 0.4 s, with 1,000 jobs dispatched.

**Cost.** Where hosts make 100 different offers, room is gathered only for the first hundred of a user's waiting sizes.

**Left.** Each different set of labels is still compared with every offer. Each of a round's 1,000 jobs weighs every campus: 0.15 s with 50.

**Test.** `tests/broker_core/test_core_many_sizes.py`.
