# 824: a buffered `>log` was emptied behind the manual's wrapper

State: fixed.

**Found by** independent testing of the fix of [213](213-exit-85-empties-a-log.md). The job succeeded with 40 lines of 120.

**Cause.** The log was still empty when the job was asked to save, and the host took no note of empty files. Every test had flushed.

**Fix.** Empty files are noted too, and judged by their size at the exit.

**Cost.** None.

**Test.** `tests/runtime/test_logs.py`: `test_nor_is_a_log_emptied_that_its_program_flushes_only_as_it_leaves`.
