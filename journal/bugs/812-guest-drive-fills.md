# 812: a guest's drive could fill within the job's `disk`

State: fixed.

**Found by.** Independent testing of virtual machines. The job got ENOSPC, and succeeded with a cut file.

**Cause.** A drive was eight times the first limit, with nothing over for its file system, and cannot grow. A release could raise the limit
to that or beyond, and the monitor's check then never fired. Nor did it see a drive run out of inodes, or a refused `fallocate`, as neither
takes blocks on the host.

**Fix.** A drive is ten times the first limit, and at least 4 GB. The guest reports it full once under 15% of its space or inodes is free, or
before an `fallocate` that cannot fit, for which it runs the sandbox's `Allocations`. The monitor then holds the job, and looks at that before
it believes any ending. A guest from before the upgrade reports nothing, and is held when its blocks pass nine tenths of its drive.

**Wrong turns.** Calling a drive full when its files took eight tenths of it missed a small drive, whose journal took more than the rest.
Growing the drive was not tried: ext4 cannot grow a mounted file system that has `sparse_super2`.

**Cost.** A job that would fill the last 15%, at least 600 MB, and free it again between two looks (0.1 s while it writes) is not seen.

**Test.** `tests/vm/test_vm_full_guests.py` and `test_vm_limits.py`.

## After 0.5.0

**Fix.** The guest's kernel counts each page that is made dirty, even if its file is then deleted. The drive counts as full if that count has grown by nearly all the room that the last look found.

**Cost.** A guest that writes over 3 GB between two looks may be held though it never had that much. Many small `fallocate` calls, undone within one gap, would still go unseen.

**Test.** `test_a_drive_that_was_full_only_between_two_looks_holds_the_job`.
