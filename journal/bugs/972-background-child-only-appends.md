# 972: a background save's writes went to the end of a file that the job had open

State: partly fixed.

**Found by** independent testing of the fix of [834](834-background-child-overwrites-log.md), which caused it.

**Cause.** The child reopened every file for reading and writing with `O_APPEND`, so `seek` was ignored without an error.

**Fix.** The child has its own position, and appends only where the file may be a log: if it is only written, or the job is at its end.

**Wrong turns, found by independent testing of this fix.** At first a file stayed shared if the job was at its end, as after any fork. A save that read it back then moved the job's position, and 57 of 100 records were overwritten. Such a file is again only appended to, so **a save that seeks and writes in it is still wrong.**

**Cost.** None.

**Test.** `tests/runtime/test_guest_side_effects.py`.
