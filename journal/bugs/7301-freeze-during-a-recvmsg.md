# 7301: a checkpoint of files in the middle of a `recvmsg` sends the job back

State: open.

**Found by** [a test that failed by chance](../tests-that-failed-by-chance.md).

**Cause.** A thread that is held halfway through a `recvmsg` with `MSG_WAITALL` has already had the size of its buffer for descriptors written over. The rest of the call could then drop one, so the host ends the instance.

## Attempt

The freezer leaves a thread alone that it finds asleep in such a call. That misses one that enters it between the look and the hold, which the expected failure in `tests/runtime/test_timed_waits.py` forces. Nothing further was built.
