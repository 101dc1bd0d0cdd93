# 11201: a call lacks what was set in an installed library

State: open. No fix was tried.

**Found by** independent review of 0.6.0's records, in [the design of `Executor`](../executor-compares.md#left). After `csv.field_size_limit(7)` at home, a call saw 131,072, and succeeded.

**Cause.** Only the user's modules and the settings that the manual lists are compared. An object that can be pickled is taken to be what its pickle says.

**Test.** `test_a_call_has_what_was_set_in_an_installed_library` in `tests/cli/test_executor.py` is an expected failure.
