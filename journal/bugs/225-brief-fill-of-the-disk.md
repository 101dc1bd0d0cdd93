# 225: a write that a brief fill of the disk refused goes unseen

State: partly fixed.

**Found by.** The manual's known faults, and reading the code.

**Cause.** The host learns of a full disk by looking at its free space, and sees nothing that begins and ends between two looks, or a quota
of NFS or ZFS. Also, the check of a large `fallocate` took all of a file's blocks to lie in the range asked for.

**Fix.** Only the part of the file from the call's offset on counts.

**Cost.** None.

**Test.** `tests/runtime/test_allocation_offsets.py`.

**Still open.** The brief fill and those quotas, which were not attempted. Only seeing the job's failed calls would be a fact.
`tests/runtime/test_open_bugs_of_sandboxes.py` shows the first.
