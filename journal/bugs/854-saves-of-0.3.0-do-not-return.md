# 854: the manual promised that saves made by 0.3.0 come back after a restore

State: fixed with `--salvage`. Without it, see [701](701-power-cut-before-a-restore.md). What is left is a [known issue](../../README.md#known-issues).

**Found by** `drills.procedures restore-0.3.0`: the three jobs that had saved since the backup were held, because every copy of the backed-up checkpoint was gone.

**Cause.** A save is given back with its signed record, which says where the job's output stood. Brokers of 0.3.0 signed none, and its holders kept none. Resuming from such a copy would mean guessing the output. The manual of 0.3.0 says that these jobs are held, and today's left the case out.

**Fix.** A MAC guards against what hosts and controllers say. A salvaged ledger is as good as the backup's own, so the restore signs its unsigned saves, and takes them back.

**Tests.** `test_a_salvaged_ledger_of_0_3_gives_back_its_unsigned_saves`. The drill `restore-0.3.0` excused running jobs that were held, and now demands all their output, as of any release.

## Attempt

With no ledger to salvage, nothing that is left says where the output stood at such a copy, or that it was committed. Holding for an unsigned copy was built, and failed as in 701. The expected failure is in `tests/broker_core/test_core_open_faults.py`.

It is not silent: after a restore of a backup of 0.3.0, every unfinished job is held until its owner releases it (`test_after_a_restore_of_0_3_no_job_goes_on_unless_its_owner_releases_it`).
