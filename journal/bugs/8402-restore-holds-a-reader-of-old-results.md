# 8402: a restore held a job for results that it had not lost

State: fixed.

**Found by** independent testing of backups. At the backup, the job waited for one job, and was to read another that had succeeded. Its later save was held, and could not be resumed.

**Cause.** Any reader that was waiting at the backup was taken to have read lost results.

**Fix.** It goes on if the ledger has every result that it reads, made in the era of its save. Across eras, a parent may have run twice and the save does not say which it read, so that job is still held.

**Cost.** A look at the parents of each such reader, in a restore.

**Test.** `test_a_reader_of_results_that_the_backup_has_goes_on` in `tests/broker_core/test_core_lost_writes.py`.
