# 11892: a job with an undumpable FIFO waiter is sent back at each first snapshot

State: open. No fix was tried.

**Found by** independent testing of the fix of [11752](11752-an-undumpable-waiter-keeps-its-job.md), under an ordinary user's agent. Each instance ended after about 20 s with "a snapshot may have ended a wait to open a FIFO", and one job reached epoch 12. 0.6.0 lost an instance so too. The test shows it under root as well.

**Likely cause.** `/proc` hides the thread's call from the engine, which therefore does not spare it, and stops it before the snapshot is declined. `stirred_waiters.py` then rightly sends the job back.

**To try.** Decline for an undumpable process before the engine stops anything.

**Test.** `test_a_fifo_waiter_is_not_sent_back` in `tests/snapshot/test_real_leftovers.py`, an expected failure.
