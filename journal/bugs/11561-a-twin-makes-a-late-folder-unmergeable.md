# 11561: after a restore had made a twin, the next dropped a late folder's jobs, or went back to its ledger

State: fixed. It was never released.

**Found by** independent testing of restores. A second restore left a ledger as "given up before the backup", with a finished job that three sound disks had. Without a backup between, it began from the old ledger, and a job that had succeeded had other results.

**Cause.** The twin took the next id after the old ledger's last. A restore asks whether the pool has passed over just that id, to learn whether it can take that ledger's jobs. A later folder may also have used it.

**Fix** (`_merged` in `backup/old_ledgers.py`). In a restore, twins' ids begin a million or more later, as they do after a power cut, and the ids between count as passed over.

**Test.** `test_a_twin_does_not_keep_the_rest_from_coming_back` in `tests/server/test_ledger_without_its_vault.py`.
