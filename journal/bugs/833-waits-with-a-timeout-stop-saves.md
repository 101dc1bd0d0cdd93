# 833: a wait with a timeout stopped a job's saves

State: fixed.

**Found by** independent testing of the fix of [217](217-worker-saved-in-mid-step.md). A Java program that takes one step at a time on a cached pool was saved once, which that fix caused. So was a stage whose driver had offered, and waited with `timeout=`.

**Cause.** A thread or a parent that had ever offered was at work whenever its wait had a timeout.

**Fix.** Either is at rest if it has written nothing since its own offer: a thread of another language that is parked, and a parent that has not offered beside its child.

**Cost.** None.

**Test.** `tests/runtime/test_workers.py`: the way "a driver that waits with a timeout". Java's pool was run only by hand.
