# 214: a log that the program opens with "w" loses its earlier lines

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: open for jobs of files. Fixed for others by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. What comes before "Jobs of files today" is from before that.

**Found by** [the journal](../hidden-exits.md), and shown by independent testing of the runtime.

**Cause.** The program itself empties the file when it starts again.

**Done.** A checkpoint lists the text files that were open for writing. If the restored job begins one again without having read it, the saved text is kept in [a file that the job never sees](826-earlier-lines-seen-by-the-job.md). `tidepool check` already catches the case.

| Weighed, on paper | Why not |
|---|---|
| Joining the pieces | It corrupts a progress file that is rewritten in place, and doubles a header. |
| Declining the save, or failing the job | LAMMPS opens its log so, and must be saved and finish. |
| Turning the open into an append | The same, and it changes what a call means. |

**Cost.** Such a job has one more result, also for a progress file that it keeps open. On a disk that keeps no access times, so has one with a state file that it keeps open.

**Tests.** `test_lines_that_a_program_empties_from_its_own_log_are_kept_beside_it` in `tests/runtime/test_logs.py`, and the expected failure after it.

## Jobs of files today

A check of the bugs that snapshots had closed found it still there. A restored job lacked its log's first line, and succeeded. The expected failure is in `tests/runtime/test_work_in_transit.py`.

**Failed attempt.** The guard on `>log` was given every file that the offerer had open only to write, and not to append. The test passed, as the job failed.
So did a sound job that keeps a progress file open. It was not kept.
