# 10202: a job succeeded on an ext4 that had turned read-only

State: fixed.

**Found by** independent testing of disks. ext4 met an error under `errors=remount-ro`. The job did not check what `fprintf` returned, and succeeded with 10 of its 60 rows.

**Cause.** The host knew only of a full disk. A recent ext4 does not even show the state in `statvfs`.

**Fix.** Before a capture or an end counts, the host [makes a write of its own](../asking-the-disk.md) there. That also finds a file system that has shut down.
It reads ext4's count of errors too, as it did btrfs's, which covers `errors=continue`.

**Cost.** An unnamed file of one byte for each save and end.

**Test.** `test_a_job_does_not_succeed_on_a_disk_that_takes_no_more` in `tests/runtime/test_failing_disks.py`.
