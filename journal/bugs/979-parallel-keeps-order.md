# 979: output under `parallel -k` was lost at a restore

State: fixed.

**Found by** independent testing of the fix of [828](828-output-collected-by-parallel.md).

**Cause.** Only living workers' output was looked at. That of finished ones waits in files that only `parallel` has open.

**Fix.** If a worker's output goes to a temporary file, any such file of its ancestors counts too.

**Cost.** None.

**Test.** `test_nor_is_output_saved_that_a_parent_keeps…` in `tests/runtime/test_logs.py`.
