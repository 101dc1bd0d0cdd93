# 4319: `hold` says "held" of a job that ran to its end

State: fixed.

**Found by** independent testing of jobs' ends. The command had ended and a filter was still at work. `hold` waited for the end, and then said "1 job held".

**Cause.** No snapshot was taken after the command's end, and the count was that of the jobs that had been asked.

**Fix.** [Leftovers are now saved](2550-slow-filter-is-killed.md). A job that still ends first is reported so.

**Tests.** `tests/acceptance/test_hold_near_the_end.py`.
