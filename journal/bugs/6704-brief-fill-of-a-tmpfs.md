# 6704: a brief fill of a tmpfs goes unseen while the agent stands still

State: open. Found by putting [225](225-brief-fill-of-the-disk.md)'s test back on a tmpfs ([4702](4702-loosened-tests.md)). The job's write was refused, and it succeeded with a cut file.

**Cause.** ext4, XFS and btrfs give a count that outlasts the fill. A tmpfs is only looked at as often as it could fill, so the agent's thread must be on time. The test stops that thread. It has not been shown on a real pool.

**Weighed, and not built.** To take a late look for a full disk would cost every job in memory its instance at each pause of its host, and on a small tmpfs at each delay of milliseconds.

**Test.** The last case in `tests/runtime/test_brief_fills.py`, an expected failure.
