# 979: output under `parallel -k` was lost at a restore

State: fixed.

**Found by** independent testing of the fix of [828](828-output-collected-by-parallel.md).

**Cause.** Only living workers' output was looked at. That of finished ones waits in files that only `parallel` has open.

**Fix.** If a worker's output goes to a temporary file, any such file of its ancestors counts too.

**Not changed.** `program >$(mktemp); cat ...` loses its lines too, as the manual says of all in `/tmp`. It cannot be told from output that a script throws away there, whose job must still be saved.

**Cost.** None.

**Test.** The last but one of `tests/runtime/test_logs.py`.
