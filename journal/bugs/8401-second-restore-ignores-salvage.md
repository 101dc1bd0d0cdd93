# 8401: a second restore, from a copy of the backup, ignored what it salvaged

State: fixed.

**Found by** independent testing of backups. Jobs that had stopped since the first restore lost their checkpoints and later output.

**Cause.** Only an earlier era's saves are taken back. The copy lacked the first restore's note, so the second began the same era again.

**Fix.** The era also follows those of the salvaged ledgers, and of the signed labels in the salvaged vaults.

**Cost.** A salvage reads each old upload's manifest twice.

**Test.** `test_a_restore_from_a_copy_follows_the_restore_that_it_salvages` in `tests/server/test_backup_losses.py`.
