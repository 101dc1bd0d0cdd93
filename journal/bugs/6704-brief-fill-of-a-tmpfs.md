# 6704: a brief fill of a tmpfs goes unseen while the agent stands still

State: fixed. Found by putting [225](225-brief-fill-of-the-disk.md)'s test back on a tmpfs ([4702](4702-loosened-tests.md)). The job's write was refused, and it succeeded with a cut file.

**Cause.** ext4, XFS and btrfs give a count that outlasts the fill. A tmpfs is only looked at as often as it could fill, so the agent's thread must be on time. The test stops that thread. It has not been shown on a real pool.

**Weighed, and not built.** To take a late look for a full disk would cost every job in memory its instance at each pause of its host, and on a small tmpfs at each delay of milliseconds.

**Test.** The last case in `tests/runtime/test_brief_fills.py`.

**Fix.** The kernel now counts the pages that each tmpfs frees, as it does ext4's blocks. The raw tracepoint gives only a pointer, which our program may not follow, so it takes the trace event, which has the device.
That needs root. The service's `/dev/shm` is private and cannot fill, and a service whose folder is on a tmpfs now counts as unsafe, as the manual said. An ordinary user's agent is [unsafe anyway](201-signal-for-one-process.md).

**Cost.** A lookup for each page that leaves the machine's cache, which was not measured. An agent that has used the count took 0.1 to 0.3 s longer to exit.

**Limit.** Pages that went to swap within the stall, and were freed there, are not counted.
