# 11566: a later restore took a rehearsal's folder for a real one

State: fixed. It was a hole in the fix of [11044](11044-rehearsal-leaks-into-the-real-restore.md).

**Found by** independent testing of restores. One restore left a rehearsal's folder. The next, from a backup of the restored pool, cancelled a running job and deleted a dataset on that folder's word.

**Cause.** Both signs of a rehearsal assumed that the backup was from before any restore.

**Fix** (`backup/old_ledgers.py`, `backup/rehearsals.py`). A restore notes in the ledger each folder that it leaves, and later ones leave it too. And any restored ledger that no controller has served may be a rehearsal's, unless the backup is of that very restore.

**Test.** `test_a_rehearsal_stays_one_once_the_restored_pool_has_been_backed_up` in `tests/server/test_repeated_restores.py`.
