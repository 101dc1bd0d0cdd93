# 1049: two more cleaners of `/dev/shm` went unseen

State: fixed.

**Found by** independent testing of the fix of [223](223-cleaner-of-old-files.md). After `find -type d -mtime +1 -exec rm -r`, or one that spares root's files, a job succeeded with 15 for 55.

**Cause.** Both canaries were plain files of the agent's user.

**Fix.** Each is an old file in an old folder, and both belong to the job's user.

**Cost.** None.

**Test.** `test_so_is_one_that_takes_only_folders_or_spares_roots_files` in `tests/host/test_troubled_disks.py`.
