# 1003: with two mirrors unheard, a revocation was acknowledged that either could undo

State: fixed.

**Found by** reading, in independent testing of the fix of [925](925-old-first-broker-acknowledges-then-halts.md). It takes three brokers whose ledger has not yet moved to etcd, and the first on an old disk.

**Cause.** Revoking any unheard broker was let through, though that gives up only its own mirror.

**Fix.** It is let through only for the last one that is unheard.

**Wrong turn.** The first test passed without the fix, as another refusal holds until the broker has been out of touch for a few seconds.

**Cost.** If both others and a controller are gone, it takes `broker recover` before they can be revoked. The refusal says so.

**Test.** `test_no_broker_is_revoked_while_a_second_mirror_may_replace_the_ledger` in `tests/server/test_two_disks.py`.
