# 5612: a table that was still being written gave 6 jobs for 60 rows

State: fixed. Found by independent testing of the fix of 4612.

**Cause.** Only packed files were checked for writers. That fix also refused the log of `script | tee log`, as it knew only its own pipe.

**Fix.** A table gets the same check, and a pipe of any caller counts.

**Cost.** Half a second for a table that has just been written.

**Test.** `tests/cli/test_sweeps.py::test_a_table_that_is_still_being_written_is_refused`.
