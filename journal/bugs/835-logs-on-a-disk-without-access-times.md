# 835: a sound job failed on a disk that keeps no access times

State: fixed.

**Found by** independent testing of clients and ordinary jobs. The script read its log before it exited with 85, as the manual allows. The fix of [213](213-exit-85-empties-a-log.md) caused it.

**Cause.** The host went by the access time, which `noatime` never changes.

**Fix.** Process 1 watches each such log from the exit on, as in [825](825-copied-log-fails-job.md), and sets the time itself. The host watches all the logs that a start begins with.

**Cost.** One inotify descriptor in each.

**Test.** `test_a_script_may_read_its_log_on_a_disk_that_keeps_no_access_times` in `tests/runtime/test_logs.py`, which needs root.
