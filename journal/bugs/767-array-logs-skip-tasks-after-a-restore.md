# 767: after a restore, `logs ARRAY` left out tasks that had started since the backup

State: fixed.

**Found by** independent testing of the fix of 305.

**How it showed.** The tasks were queued at the backup, committed output and were cancelled. `logs ARRAY` printed 0 of 346 bytes, and exited with 0.

**Cause.** A task counted as started only if its record had an epoch, and output that is given back brings none.

**Fix.** A save or a gap counts too. If the pool cannot tell which of an array's tasks ended in the lost writes, all count, and each warns.

**Test.** `test_a_task_that_started_in_lost_writes_counts_as_started` in `tests/broker_core/test_core_trust.py`.
