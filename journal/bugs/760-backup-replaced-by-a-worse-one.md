# 760: a nightly backup replaced one that had more of a job's output

State: fixed.

**Found by** independent testing of the fixes to the vault. The fix of 307 caused it.

**How it showed.** A record near the end of a job's output was destroyed on a lone broker. The next `backup take` committed, and a restore then gave none of the 294 bytes that the earlier backup had.

**Cause.** The earlier ledger was the only proof of where that output ended, and the new one led only to the hole.

**Fix.** With 307's second copy of each header, one lost record hides nothing. If a hole does hide output that the earlier ledger leads to, `take` leaves the backup as it was and asks for a new folder.

**Test.** `test_a_backup_is_not_replaced_by_one_that_hides_output_which_it_has` in `tests/server/test_backup_losses.py`.
