# 225: a write that a brief fill of the disk refused goes unseen

State: fixed.

**Found by.** The manual's known faults, and reading the code.

**Cause.** The host learns of a full disk by looking at its free space, and sees nothing that begins and ends between two looks, or a quota
of NFS or ZFS. Also, the check of a large `fallocate` took all of a file's blocks to lie in the range asked for.

**Fix.** Only the part of the file from the call's offset on counts.

**Cost.** None.

**Test.** `tests/runtime/test_allocation_offsets.py`.

**Left open in 0.4.0.** The brief fill and those quotas, which were not attempted. Only seeing the job's failed calls would be a fact.
`tests/runtime/test_open_bugs_of_sandboxes.py` shows the first.

## In 0.5.0

BPF counts the blocks that ext4 frees, since the disk never had less room than it has now, less those. On btrfs it counts refusals (`host/runtime/brief_fills.py`). XFS has a count of its own.
No other disk gives such a fact, so a host whose folder is on NFS, ZFS or an overlay [takes no jobs](../safe-hosts.md) unless the administrator allows it. No figures of cost were kept.

**Tests.** `tests/runtime/test_brief_fills.py` and `tests/host/test_safeguards.py`. Neither mounts NFS or ZFS.
