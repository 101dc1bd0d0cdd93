# 11200: an old ledger without its vault gives back no jobs

State: open. No fix was tried.

**Found by** independent review of 0.6.0's records, in [the design of restores](../rolling-forward.md#what-users-lose).

**Cause.** With three brokers, finished jobs' records lie in files of the vault. If no folder has one of those, the restore takes only that ledger's revocations and cancellations, and warns. Later jobs are lost, and saves and limits come back only from controllers and hosts.

**Test.** An expected failure in `tests/server/test_ledger_without_its_vault.py`.
