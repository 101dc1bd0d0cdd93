# 972: a background save's writes went to the end of a file that the job had open

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of the fix of [834](834-background-child-overwrites-log.md), which caused it.

**Cause.** The child reopened every file for reading and writing with `O_APPEND`, so `seek` was ignored without an error.

**Fix.** The child has its own position, and appends only where the file may be a log: if it is only written, or the job is at its end.

**Wrong turns, found by independent testing of this fix.** At first a file stayed shared if the job was at its end, as after any fork. A save that read it back then moved the job's position, and 57 of 100 records were overwritten. Such a file is again appended to.

**Second fix.** In the child, Python's object for such a file writes in place whenever its position is before the end that the file had at the fork, since that adds no line to a log. The objects are sought before the fork, as a search in the child would copy the job's pages.

**Open.** `os.write`, `os.pwrite` and C's libraries pass that object by. A descriptor cannot both append and write in place. Having the job wait for the child would be right, but would end background saves for every job with a temporary or mapped file.

**Cost.** One walk of Python's objects before each fork, if the job has such a file.

**Test.** `tests/runtime/test_guest_side_effects.py`, of which the last is an expected failure.
