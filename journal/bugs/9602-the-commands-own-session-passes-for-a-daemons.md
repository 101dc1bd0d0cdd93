# 9602: a worker in the command's own session passed for a daemon

State: fixed before 0.6.0 was released.

**Found by** a Python program that called `os.setsid()` and left a worker with no output, which rested for 38 s. The worker was killed, and the job succeeded without its result.

**Cause.** Only the session that the command had started in counted as the command's.

**Fix.** So does the one that has the command's pid.

**Test.** `tests/runtime/test_leftovers.py`.
