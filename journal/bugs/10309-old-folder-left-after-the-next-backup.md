# 10309: an old folder was not merged once the restored pool had been backed up

State: fixed.

**Found by** independent testing of procedures. The timer takes a backup 15 minutes after a restore. From then on an old folder that turned up was "given up before the backup, and is left".

**Cause.** A restore begins from a ledger that has all of the backup, which was now the restored one. A merge takes only numbers in the table `skipped`, and a restore's jump is not noted there, since files under skipped numbers are kept for good.

**Fix.** A recovery notes the jobs, uploads and revocations that it passes over, under names of their own. A restore's merge counts those as skipped, and does not store that.
0.6.0 noted only the jobs. After its restore all the old ledger's uploads count, and the audit log says which datasets were [removed since](11167-late-folder-shares-a-removed-dataset.md).

**Rejected.** Beginning from the old ledger, as happens before the next backup. After a week that would lose a week's users, tokens and settings.

**Test.** `test_an_old_folder_is_merged_into_a_backup_of_the_restored_pool` in `tests/server/test_repeated_restores.py`.
