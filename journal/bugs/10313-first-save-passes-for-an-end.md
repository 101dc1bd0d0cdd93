# 10313: a crash in a job's first save, and a roll forward, held it as ended

State: fixed.

**Found by** independent testing of procedures, which killed the broker as it synced that save.

**Cause.** A saved job that no controller lists has ended. But a ledger can also be ahead of its controllers.

**Fix.** Running controllers' lists count against a job only if one of them has the stamp of a write that the ledger lacks. A restarted one's list counts only up to the last save that it saw, which now holds too if it saw none.

Two tests had restored the very latest ledger and called a job ended. They now end it.

**Test.** `test_a_first_save_that_no_controller_heard_of_does_not_pass_for_an_end` in `tests/broker_core/test_core_lost_ends.py`.
