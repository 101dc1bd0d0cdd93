# 11167: after a restore by 0.6.0, a late folder shared a removed dataset again

State: fixed. The fix of [10309](10309-old-folder-left-after-the-next-backup.md) caused it, and no release had it.

**Found by** independent testing of that fix.

**Cause.** 0.6.0 did not note which uploads it passed over, so every dataset of the old ledger counted as new.

**Fix.** A restore's merge leaves out those that, by the audit logs, only the pool has replaced or removed.

**Test.** `test_an_old_folder_is_merged_into_a_backup_of_the_restored_pool` in `tests/server/test_repeated_restores.py`.
