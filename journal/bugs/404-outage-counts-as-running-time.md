# 404: an outage or a pause counted against `time_limit`

State: fixed.

**Found by.** Independent testing of the controller, and the checking of clients' records. A job failed after 5 s of work and a night with
its lab off.

**Cause.** A takeover took the old runner to have run until its host's `since`, which a returning host resets. A paused agent's monotonic
clock ran on. `history` and the page showed the time until the epoch was closed.

**Fix.** The controller notes when the runner's instance itself was last known to exist. The agent's core has a clock that skips any gap of
over 3 s between its own ticks, which is what a suspended machine's clock does anyway. An ended instance records the time that was counted,
and both displays use it.

**Wrong turns.** A watcher that told the core of a pause would race with the time limit's alarm, as both wake at once. So the clock finds
the gap whenever it is read.

**Cost.** A job that runs on while only its agent is stopped gets that time free. The agent wakes once a second.

**Test.** `tests/site/test_site_evidence.py`, and `tests/acceptance/test_time_limits.py`.
