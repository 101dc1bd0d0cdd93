# 11043: a second restore ran a job again that had succeeded in the restored pool

State: fixed.

**Found by** independent testing of procedures. The job's output and result changed under the same id. By reading, holds, groups and the key for backups went back too.

**Cause.** Of two ledgers that had parted, a restore began from the one with the lower ids, and merged the pool in use into that. Until [10309](10309-old-folder-left-after-the-next-backup.md) only that way round was possible.

**Fix.** It begins from the last that was in use. A restored ledger that no controller has served comes last, so repeating a restore with a forgotten folder still gives that folder's tokens and limits.

**Wrong turn.** That alone moved the bug: a child that had ended only in the old folder now ran again. A merge takes a waiting job's end if its parents have the same results here.

**Tests.** `test_a_second_restore_takes_back_nothing_of_a_pool_that_was_in_use` and the next two, in `tests/server/test_repeated_restores.py`.
