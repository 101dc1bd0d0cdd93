# 1000: a backup left out the files of a job that was cut short and had printed nothing

State: fixed.

**Found by** independent testing of backups. `verify` called the backup whole, and after the restore `fetch --partial` found nothing.

**Cause.** The inventory asked whether a job had output or `results`, but the view of such a job has its files under `partial`.

**Fix.** It asks the one function that knows both. A backup says whether it was taken with those files, so an earlier one is not refused as damaged: `verify` and `restore` name what it lacks.
`--salvage` now also takes from the old folders whatever the backup lacks, where it had skipped every ended job.

**Cost.** None.

**Test.** `test_the_files_of_a_silent_job_that_was_cut_short_are_wanted` in `tests/server/test_backup_losses.py`.
