# 10201: a write that the disk refused passed for success

State: fixed, but for a write with `O_DIRECT` on ext4 or XFS. The kernel reports that failure to the program alone, and keeps no note of it. That is an expected failure.

**Found by** independent testing of disks. A safe host's XFS lay on a thin disk whose backing store was full for a second. The job succeeded, and its result of 8 MB was zeros.
Such zeros were also saved, and a restore whose own writes failed went on from other bytes than its checkpoint had.

**Cause.** The kernel had noted the failure, and nothing asked for it. Only btrfs's counts were read, and only from the sandbox's start.

**Fix.** The host [asks the file system](../asking-the-disk.md), for all that happened since the job's directory was empty. A capture, an end and results count only after the answer.
A running job is sent back within ten seconds.

**Cost.** 0.1 to 0.3 ms for each save, after the pause. Anyone's failed write on that file system sends the host's jobs back.

**Test.** `tests/runtime/test_failing_disks.py`, on ext4, XFS and btrfs that really fail, by both ways of asking, and as an ordinary user.
