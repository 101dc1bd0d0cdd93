# 11161: a restore lifted a time limit that was set after the job's last save

State: fixed. The fix of [10312](10312-restore-brings-back-a-lifted-time-limit.md) caused it, and no release had it.

**Found by** independent testing of that fix, with an edit while the controller was off.

**Cause.** A controller's list counted as later than the ledger. **Fix.** It lifts a limit only if the controller has the stamp of a lost write, or a later save.

**Test.** `test_a_list_from_before_a_time_limit_was_set_does_not_lift_it` in `tests/broker_core/test_core_lost_ends.py`.
