# 11564: a second restore from a later backup undid edits that only one side had made

State: fixed. It was never released.

**Found by** independent testing of restores. Two jobs had been edited before the backup. The old ledger raised one's limit, and the restored pool lifted the other's. After a second restore both had the earlier limit, and both were named as changed on both sides.

**Cause.** With a backup of the restored pool, the job as it was submitted stood for the common ancestor.

**Fix.** That of [11442](11442-second-restore-undoes-the-latest-hold.md), which notes the write of each edit. One from before the two parted is no longer named either.

**Limit.** Edits that brokers of 0.6.0 made are still compared in the old way, and named.

**Test.** `test_after_a_later_backup_an_edit_from_before_both_is_neithers_change` in `tests/server/test_repeated_restores.py`.
