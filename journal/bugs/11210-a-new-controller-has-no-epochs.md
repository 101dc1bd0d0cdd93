# 11210: a controller that is new to a job cannot restore it in a cut

State: open. No fix was tried.

**Found by** independent review of 0.6.0's records, in [the design of trials](../trials.md#left).

**Cause.** A controller gets its epochs for a job with its first change of that job. After a restart or a takeover, that is the job's next save, which may be an hour away. If the campus is cut off first, a job that loses its host waits for the cut to end.

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.
