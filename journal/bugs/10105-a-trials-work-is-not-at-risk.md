# 10105: `status` left a trial's work out of what is at risk

State: fixed. It cost time, and no answer.

**Found by** independent testing of trials, and in half of the recorded runs: 12 s were shown where a loss then cost 71.

**Cause.** `status` and `edit` each counted the runner's time, and stopped when it was lost.

**Fix.** `Histories.seconds_run` counts by the top of the line, for both. A trial has its own `lost_at`, so its clock stops when it is lost.
The fault simulation then showed the same mistake in a cut-off: the clock stopped though the runner worked on. The record now says when a runner was lost with its whole campus, and its work is then counted on. After a real blackout that overstates the risk until the campus is back or the job is taken over.

**Test.** `tests/site/test_site_furthest_work.py`: a trial's work at risk and a new time limit; work at risk in a cut-off.
