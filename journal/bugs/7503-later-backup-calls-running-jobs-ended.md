# 7503: a second restore held running jobs as ended

State: fixed.

**Found by** independent testing of restores and merges. Too old a backup was restored, and then a later one. A job that had run all along was held as ended, and a drain then overlooked its copies.

**Cause.** The first restore had emptied the controller's list. After the halt that the second one met, that list was believed.

**Fix.** A list counts only if its controller's stamp is of the lost ledger's era, after a halt too. Otherwise jobs wait for every host.

**Test.** `test_a_list_that_another_restore_has_emptied_ends_no_job`.
