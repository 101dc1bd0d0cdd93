# 10201: a write that the disk refused passed for success

State: fixed. [Reads and direct writes](#reads-and-direct-writes) are seen only with root's help, which is an expected failure.

**Found by** independent testing of disks. A safe host's XFS lay on a thin disk whose backing store was full for a second. The job succeeded, and its result of 8 MB was zeros.
Such zeros were also saved, and a restore whose own writes failed went on from other bytes than its checkpoint had.

**Cause.** The kernel had noted the failure, and nothing asked for it. Only btrfs's counts were read, and only from the sandbox's start.

**Fix.** The host [asks the file system](../asking-the-disk.md), for all that happened since the job's directory was empty. A capture, an end and results count only after the answer.
A running job is sent back within ten seconds.

**Cost.** 0.1 to 0.3 ms for each save, after the pause. Anyone's failed write on that file system sends the host's jobs back.

**Test.** `tests/runtime/test_failing_disks.py`, on ext4, XFS and btrfs that really fail, by both ways of asking, and as an ordinary user.

## Reads and direct writes

ext4 and XFS tell these failures to the program alone, so `dd oflag=direct; true` and `cat table | wc` succeeded on a failing disk.

**Fix.** A BPF program on the block layer's two events of completion [counts each disk's failed reads and writes](../asking-the-disk.md#failed-requests). A job goes back if the count rises for a disk that has its directory, software or data.

**What is left.** Only root may open those events. An ordinary user's agent has no count, nor has the service until its unit is written anew. A request that the kernel refuses before it reaches the disk, as past the end of one that has shrunk, is not counted.

**Cost.** The owner's bad sector on the same disk sends jobs back too, as it did on btrfs. An agent's first job starts 5 to 9 ms later. What the program adds to each request was not measured.

**Test.** The same file, with reads and direct writes that loop devices really fail, and with the service's rights. The kernel had no device mapper, so the second event was attached and never met an error. systemd did not run the unit's new lines.
