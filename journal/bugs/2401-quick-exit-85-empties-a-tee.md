# 2401: a program that exits with 85 as soon as it starts loses the log of its `tee`

State: fixed when [the guesses were deleted](../deleting-the-guesses.md). No exit is asked for under snapshots, and the migration keeps the lines of such a log in `.tidepool-earlier-lines`. Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found** while storing a pool of 0.4.0 with a job for each way of saving. `python3 ways.py "exit 85" | tee log` printed 12 lines, and then left with 85 whenever
it was asked, every second. Both stored pools list its log as `finished`, where it was cut. After the restore the job succeeded, and the log had only lines 13 to 20.

**Cause,** from reading: the substitute `tee` counts as cut only if process 1 saw its input open at the exit, or if the request came after it had begun.
A program that is asked and gone before that script has got so far meets neither test.

**Not repaired.** It is one more guess about what a second start means, and those are to go.

**Test.** An expected failure in `tests/fixtures/test_stored_pools.py`.
