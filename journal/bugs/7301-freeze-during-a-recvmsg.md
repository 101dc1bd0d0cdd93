# 7301: a checkpoint of files in the middle of a `recvmsg` sends the job back

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: open.

**Found by** [a test that failed by chance](../tests-that-failed-by-chance.md).

**Cause.** A thread that is held halfway through a `recvmsg` with `MSG_WAITALL` has already had the size of its buffer for descriptors written over. The rest of the call could then drop one, so the host ends the instance.

## Attempt

The freezer leaves a thread alone that it finds asleep in such a call. That misses one that enters it between the look and the hold, which the expected failure in `tests/runtime/test_timed_waits.py` forces.

## A second attempt

The hold itself read the buffer's size just before its interrupt, as the engine does for snapshots. The expected failure then passed, but only because its thread sleeps.
A loop of such calls was frozen every 5 ms for up to 3 s. It was ended in 11 of 12 runs with messages of two bytes, and in 12 of 12 with 1 MiB, **both with the change and without it**. No run missed a descriptor.

Linux shows no call for a thread that runs or waits for a core, and a tracer can catch a call's start only after it has interrupted the thread once. The change was undone.
