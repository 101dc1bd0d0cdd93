# 11166: the same restore, run twice, let an ended job run again

State: fixed.

**Found by** independent testing of the last fix of 5520.

**Cause.** The second run took the first one's folder for an old broker's ledger, which would have known of every end, and asked for no host's notes.

**Fix.** A restored ledger counts so only once a controller has served it, and a host whose notes were wanted stays so through another restore.

**Test.** `test_a_restore_that_no_controller_has_met_is_no_old_ledger` in `tests/server/test_repeated_restores.py`.
