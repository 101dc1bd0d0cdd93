# 821: a removal that failed stopped all of a job's saves

State: fixed.

**Found by** independent testing of the fix of [219](219-half-a-set-saved.md). `os.removedirs` ends with an `rmdir` that fails. That fix caused it.

**Cause.** The removal called off the waiting capture before it was tried, and a failure made no new offer. A link whose name was taken did the same.

**Fix.** A removal is reported only once it has succeeded, and a link only if its name is free.

**Cost.** None.

**Test.** `test_a_removal_that_fails_calls_off_no_checkpoint` in `tests/runtime/test_restart_set_ends.py`.
