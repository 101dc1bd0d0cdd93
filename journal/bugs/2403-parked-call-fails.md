# 2403: a snapshot could make a long transfer fail with ENOSYS

State: fixed. No release had it.

**Found by** the test of calls under constant snapshots, whose `recvmsg` failed once in CI, and then in 5 of 16 runs side by side.

**Cause.** A log of the tracer's stops showed that the thread had been parked just as it entered the call that moves the rest of its data. The tracer skips that call by setting its number to -1.
Seccomp runs next, and took -1 for a call newer than it knows. Its ENOSYS replaced the number of `pause`, so the program went on with that error.

**Fix.** The filter lets -1 pass.

**Test.** `tests/snapshot/test_snapshot_calls.py` holds a transfer at that point.
