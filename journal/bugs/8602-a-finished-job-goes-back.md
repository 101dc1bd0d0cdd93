# 8602: a job of files that had finished goes back to its last save

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: open. It is the cost of [204](204-exit-0-in-answer-to-due.md)'s fix.

**Found by** `promises-savers`, seed 867515. Every answer was right, but three healthy jobs were started again, against the promise of progress.

**Cause.** Each ended with 0 straight after a save that it had been asked for. So does a job that only leaves off, and 0.5.0 let that succeed half done.

**Why nothing can mend both.** The two make the same calls: a look at `TIDEPOOL_DUE`, an offer and an exit with 0. Only going on from the save tells them apart. A wrong success is worse than ten minutes of repeated work, so the fix stays.

The checker was not changed, so that drill fails whenever it meets the case.

**Test.** The expected failure in `tests/host/test_slow_starts.py`.
