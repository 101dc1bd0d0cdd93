# 11772: a controller that returned lifted a time limit that was set while it was off

State: fixed. It was a hole in the fix of [11567](11567-restore-lifts-a-backed-up-time-limit.md).

**Found by** independent testing of the fixes to restores, with a job that had saved after the backup.

**Cause.** A controller that had seen a lost write was taken to have seen every edit, even those since the restore.

**Fix** (`_set_since` in `core/recovery/lost_saves.py`). An edit stands if its era is later than both the save's and that write's.

**Test.** `test_a_controller_that_was_off_lifts_no_limit_with_a_save_from_after_the_backup` in `tests/server/test_late_folders.py`.
