# 11444: a ledger without its vault makes a cancelled copy of each running job

State: fixed, but for the cases under Limits. It came from the fix of [11200](11200-a-ledger-without-its-vault.md), and was never released.

**Found by** independent testing of the repairs to restores, with three brokers whose vaults were lost. Each job that had saved since the backup got a cancelled twin. The restore named the twins as lacking output, and not the jobs.

**Cause.** Such a ledger is merged into the backup, and a merge takes a record that is ahead of its own for another history.

**Fix** (`backup/later_saves.py`). If that ledger went straight on from the one that it is merged into, its unfinished jobs' records and histories replace the older ones first.

**Limits.** A job still gets a twin, which loses nothing, if it waited for a parent in the backup, has a checkpoint in the vault or on a host that joined later, or if the ledger was recovered since the backup. Its record alone would not fit the backup's other rows.

**Test.** `test_a_job_that_has_saved_since_the_backup_is_named_and_gets_no_twin` in `tests/server/test_ledger_without_its_vault.py`. The next, of a job that waited, is an expected failure.
