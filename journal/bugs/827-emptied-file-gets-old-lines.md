# 827: a file that was rightly empty got its old lines back

State: fixed when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of clients and ordinary jobs. The last round of a job had no failures, and its list showed those of the round before. The fix of [213](213-exit-85-empties-a-log.md) caused it.

**Cause.** Any `>file` that a new start left empty was taken for the log of a stage that had finished.

**Fix.** Such a stage ends at once. So the file stays empty if its writer has run for half as long as before, or for 10 s.

**Weighed.** Never giving lines back would lose the log of every finished stage. The writer's arguments would tell some rounds apart, but a brief writer is never seen.

**Open.** A run that is much briefer than the one before, and rightly prints nothing, still gets the old lines.

**Cost.** None.

**Test.** `tests/runtime/test_logs.py`: the case that sleeps in `test_a_file_has_what_the_job_meant_after_exits_with_85`, and the last, an expected failure.
