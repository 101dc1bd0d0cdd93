# 11044: the real restore merged a rehearsal's folder, and cancelled real jobs

State: fixed, if the real backup is later than the rehearsal.

**Found by** reading, and shown by independent testing of procedures.

**Cause.** A rehearsal's ledger looked like a restored pool's.

**Fix.** A folder is left, with its keys, if no controller has served its ledger and the pool took the backup after that folder was restored. A real restore needs every broker stopped.

**Left.** With a backup from before the rehearsal, nothing tells it from a real restore that took jobs before its controllers returned, and those must not be lost. The timer closes that in six hours, and the manual says to erase the folder. The expected failure is `test_a_rehearsal_of_the_very_same_backup_is_left`.

**Test.** `test_a_rehearsal_is_left_if_the_pool_ran_on_after_it` in `tests/server/test_repeated_restores.py`.
