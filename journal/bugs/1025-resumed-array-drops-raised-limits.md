# 1025: a resumed array lost the limits that it had been released with

State: fixed.

**Found by** reading the code, and shown in the broker's core.

**Cause.** `rerun --resume` took the raised limits only from the jobs that had a checkpoint. The others were then held again for the same reason.

**Fix.** It takes them from every job that it resumes. One stands for all that never had a record, so [511](511-status-understates-saving.md) does not return.

**Cost.** The records of those jobs are read a second time.

**Test.** `test_an_array_that_saved_nothing_keeps_the_limits_that_it_was_released_with` in `tests/broker_core/test_core_exports.py`.
