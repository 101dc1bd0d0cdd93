# 983: a program that moved its old restart file away was never saved

State: fixed.

**Found by** independent testing of the fix of [821](821-failed-removal-stops-saves.md).

**Cause.** Three calls called off the waiting capture, and brought no new offer: a rename to a name outside the globs, a rename that failed, and opening the new file for writing only to read it.

**Fix.** The first is a removal, the second is nothing, and closing that file may end the set.

**Cost.** None.

**Test.** `test_a_program_is_saved_that_afterwards` in `tests/runtime/test_restart_set_ends.py`.
