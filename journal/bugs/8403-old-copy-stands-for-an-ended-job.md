# 8403: despite a salvage, an ended job was held with only the start of its output

State: fixed.

**Found by** independent testing of backups. The job had saved nothing at the backup, and a host that had been off brought its first save.

**Cause.** Such a job runs again, so the salvage kept nothing of it. The old copy then stopped that run.

**Fix.** The salvage notes the epoch in which it ended, and no copy up to that is taken back. It runs again, as it does when no copy turns up.

**Cost.** A record for each such job that had saved before its end.

**Test.** `test_an_old_copy_does_not_stand_for_a_job_that_the_salvaged_ledger_saw_end` in `tests/broker_core/test_core_after_salvage.py`.
