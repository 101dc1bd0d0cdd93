# 11162: a second restore read the old ledger, and ignored its changes of access

State: fixed. The fix of [11043](11043-second-restore-runs-a-finished-job-again.md) caused it, and no release had it.

**Found by** independent testing of that fix. A leaver read his group's dataset, a removed origin was allowed, and the next backup was plain.

**Cause.** A merge takes no settings, so whichever ledger the restore began from, the other's were lost.

**Fix** (`backup/old_settings.py`). The two audit logs say which users, groups, providers, origins, plans, drains, keys and datasets each side has changed. What only the other changed is taken, with its new tokens. The restore names what both changed.
The old ledger also ends a suspension of tokens.

**Rejected.** Comparing both with the backup. Once the restored pool has been backed up, that is no common ancestor.

**Jobs, later** (`backup/old_choices.py`). That first fix left out holds, releases, edits and the default image and container. They now follow the same rule.
Owners' changes are not in the audit log, so each field is compared with the backup, or with the job as it was submitted if the backup is no common ancestor.
In that case a hold on either side stands, since a release on the other cannot be told from no change. The restore names the job if the hold is the pool's.

**Cost.** The comparison took 0.7 s of CPU for 20,000 queued jobs, in one run, beside 0.4 s for the merge.

**Tests.** Those named `test_a_second_restore_takes_the_…` in `tests/server/test_repeated_restores.py`.
