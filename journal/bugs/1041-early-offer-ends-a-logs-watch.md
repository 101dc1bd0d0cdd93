# 1041: a safe point on the way to a log ended its watch

State: fixed.

**Found by** independent testing of the fix of [900](900-script-empties-the-log-that-it-appends-to.md). `prepare; offer; echo heading >log; prog >>log` succeeded with 26 lines of 41.

**Cause.** The watch ended at the start's first checkpoint, and that listed only what was open.

**Fix.** A log that the start has not used is still watched, and is listed again.

**Wrong turn.** Copying the checkpoint read the log, which passed for the job's reading. Reads of a frozen job's files are now ignored.

**Cost.** A job fails that skips the saved stage after a restore and empties its log much later. Until then each start copies that log.

**Test.** `test_a_safe_point_on_the_way_to_the_log_does_not_end_its_watch` in `tests/runtime/test_logs.py`.
