# 983: a program that moved its old restart file away was never saved

State: fixed.

**Found by** independent testing of the fix of [821](821-failed-removal-stops-saves.md).

**Cause.** Three calls called off the waiting capture, and brought no new offer: a rename to a name outside the globs, a rename that failed, and opening the new file for writing only to read it.

**Fix.** The first is a removal, the second is nothing, and closing that file may end the set.

**Wrong turns, found by independent testing of this fix.** Closing a file that was only read could end the set although the job had taken more steps, which a restore repeated. It does so only if the job had not gone on when it opened the file. One that always has is never saved, as before.

**Cost.** None.

**Test.** `test_a_program_is_saved_that_afterwards` in `tests/runtime/test_restart_set_ends.py`.
