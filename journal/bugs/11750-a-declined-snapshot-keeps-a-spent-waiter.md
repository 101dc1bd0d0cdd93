# 11750: a snapshot keeps a spent daemon's job from ending

State: fixed.

**Found by** independent testing of the fix of [2550](2550-slow-filter-is-killed.md). A job left `ssh-agent`, and a detached shell that waited to open a FIFO. It waited for them, and would have failed after an hour.

**Cause.** After a declined snapshot the host finishes that `open` under ptrace, as it does for a moved FIFO, or a `recv` that was cut short. A thread has one tracer, so the question about alarms could not be put, and the answer was "perhaps".

**Fix.** The tracer puts the question, between two tries of the call. The answer lands where the call keeps its path, so those bytes are put back.

**Cost.** None was seen.

**Tests.** The last two of `tests/snapshot/test_real_leftovers.py`.
