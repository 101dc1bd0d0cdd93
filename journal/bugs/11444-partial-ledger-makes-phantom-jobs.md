# 11444: a ledger without its vault makes a cancelled copy of each running job

State: fixed. It came from the fix of [11200](11200-a-ledger-without-its-vault.md), and was never released.

**Found by** independent testing of the repairs to restores, with three brokers whose vaults were lost. Each job that had saved since the backup got a cancelled twin. The restore named the twins as lacking output, and not the jobs.

**Cause.** Such a ledger is merged into the backup, and a merge takes a record that is ahead of its own for another history.

**The first fix** replaced the older records before the merge. It had to leave out each job that depends on other rows: one that waited for a parent in the backup, has a checkpoint in the vault or on a later host, or went through a recovery.

**Fix** (`_ends` in `core/recovery/merging.py`). The merge already takes a job's end with all those rows. If the other ledger has every write of this one, it now takes a later save in the same way, and the separate step is gone.
If the parent's end is lost, the job keeps its save and waits for the parent again, as a job that only the other ledger knows does.

**Found on the way.** The recovery that follows a restore's merge made such a waiting job `restoring`, so it would have gone on before its parent. It stays queued.

**Tests.** Those of twins in `tests/server/test_ledger_without_its_vault.py`.
