# 972: a background save's writes went to the end of a file that the job had open

State: fixed.

**Found by** independent testing of the fix of [834](834-background-child-overwrites-log.md), which caused it.

**Cause.** The child reopened every file for reading and writing with `O_APPEND`, so `seek` was ignored without an error.

**Fix.** Only a locked file that is only written is appended to. One that is read and written stays shared if the job is at its end, as with a log, and otherwise the child has its own position.

**Cost.** None.

**Test.** `tests/runtime/test_guest_side_effects.py`.
