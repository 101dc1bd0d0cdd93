# 984: a set of restart files that a lasting helper completes is never saved

State: open.

**Found by** independent testing of the fix of [838](838-restart-set-with-a-helper.md). f0639de never saved it either.

**Cause.** A process that writes in set after set is taken for a rank, so the program is held at its own file, before it has asked its helper for the next.

**Weighed.** Not holding a parent whose only fellow writer is its child would also free a parent that computes beside that child. It could then print its next step before the checkpoint, and a job that is
never saved would become one that ends wrong. Naming only the last file works.

**Test.** An expected failure in `tests/runtime/test_restart_set_ends.py`.
