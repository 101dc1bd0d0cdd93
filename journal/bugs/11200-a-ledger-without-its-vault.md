# 11200: an old ledger without its vault gives back no jobs

State: fixed, as far as the bytes survive.

**Found by** independent review of 0.6.0's records, in [the design of restores](../rolling-forward.md#what-users-lose).

**Cause.** With three brokers, finished jobs' records lie in files of the vault. If no folder had one of those, the restore took only that ledger's revocations and cancellations.

**Fix** (`backup/old_ledgers.py`). What can be read of it is merged, as any other ledger is: new jobs, ends, holds, edits, users, tokens and settings. If the file turns up, another restore merges the rest.
A finished job whose record is lost looks like one that never had a turn. So if a lost file is later than the backup, new jobs with no record are held.
Settings are told by the audit log, whose pages may be lost too. So if the pool has no write that the old ledger lacks, every difference is taken.

**Rejected.** Beginning from that ledger, and filling its holes from the backup. Members and uploads lie in those files too, so a revoked machine would have come back as the backup had it.

**What cannot come back.** A job whose only records were in the lost file.

**Tests.** `tests/server/test_ledger_without_its_vault.py`.
