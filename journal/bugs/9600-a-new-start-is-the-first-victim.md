# 9600: after exit 85, a job's processes were as likely victims as process 1

State: fixed before 0.6.0 was released.

**Found by** a job that compared its limits, signals, capabilities and descriptors at each of 15 starts. Its `oom_score_adj` went from 986 to 1000.

**Cause.** Process 1 lowers its own score, forks the job, raises its score again and becomes undumpable. At a second start it could no longer write its own score, and the refusal passed for the harmless one of a score that is too low.
A killer would then pick a large worker before process 1, and a host without the kernel's witness could take that job for a success.

**Fix.** Process 1 is dumpable again while the sandbox is empty.

**Test.** `tests/snapshot/test_loops_with_exit_85.py`.
