# 11441: a third restore runs a cancelled job

State: fixed. It came from the fix of [11044](11044-rehearsal-leaks-into-the-real-restore.md), and was never released.

**Found by** independent testing of the repairs to restores. With no controller, a job was cancelled after a restore. A second restore held it, and a third ran it and named nothing.

**Cause.** The second folder had merged the first without its cancellations. The third restore passed over the first as already merged, and took no hold from the second that was not made by hand.

**Fix** (`roll_forward`). Every folder that may be a rehearsal's gives its cancellations to the review, unless a pool that a controller has served merged that very folder.

**Cost.** The first folder must still be among those that are read. While it is, a later restore can hold and name a job again that was released since.

**Test.** `test_a_third_restore_holds_a_job_that_was_cancelled_after_the_first` in `tests/server/test_repeated_restores.py`.
