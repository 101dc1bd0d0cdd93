# 984: a set of restart files that a lasting helper completes was never saved

State: fixed.

**Found by** independent testing of the fix of [838](838-restart-set-with-a-helper.md). f0639de never saved it either.

**Cause.** A process that writes in set after set is taken for a rank, so the program is held at its own file, before it has asked its helper for the next.

**Weighed.** Not holding a parent whose only fellow writer is its child would also free a parent that computes beside that child. It could then print its next step before the checkpoint, and a job that is
never saved would become one that ends wrong.

**Fix.** After two holds in a row in which nobody completed the set, its earlier writers are let go. The host notes the output and every other file as it lets the first go, and saves only if they are the same at the last file.
The checkpoint is then the one that holding would have given. If it is declined for any reason, writers are held again.

**Not covered.** A program or helper that prints between the two files is still declined, and `status` says so. Naming only the last file works.

**Cost.** The first two attempts of each start are declined, and such a job's directory is walked at each set.

**Test.** `test_a_set_is_saved_whose_last_file_a_lasting_helper_makes` and the next, in `tests/runtime/test_restart_set_ends.py`.
