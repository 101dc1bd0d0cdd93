# 5350: an outage blocks a job's printing, which cuts its output or fails it

State: fixed.

**Found by** independent testing of the core. With the broker away, a job that printed much succeeded with 60% of its output, or failed its time limit.

**Cause.** Output that the brokers have not taken uses the job's disk, so the host stops reading it. A printer in the background then looked idle and was killed. One in the foreground used up the limit.

**Fix.** No grace period runs while output is held back. The job's clock stands too, for as long as it then uses under a tenth of a core, and while it waits at a safe point for an upload.

**Cost.** The job still waits, as its disk is finite. The first seconds of a wait may count.

**Tests.** `tests/acceptance/test_time_limits.py` and `tests/runtime/test_leftovers.py`.
