# 826: a job took its own earlier lines for one of its files

State: fixed.

**Found by** independent testing of the fix of [214](214-own-log-opened-with-w.md). It summed `out/*`, and got 360 for 300. That fix caused it, and independent testing of clients and ordinary jobs found it too.

**Cause.** The lines were put beside the log while the job ran.

**Fix.** They go into one file, `.tidepool-earlier-lines`, which is in the directory only during a capture and after the end.

**Cost.** A job that has such lines writes them at each capture, up to 32 MB.

**Test.** `tests/runtime/test_logs.py`: `test_a_running_job_never_sees_its_earlier_lines_and_later_checkpoints_keep_them`.
