# 508: jobs passed their limits unseen

State: open for the cost below, which has an expected failure there.

**Found by.** A review of the code, and independent testing of the guards.

**Cause.** procfs shows no memory and no files under a process's id once its first thread has ended. Deleted files were looked for only
among descriptors, which an undumpable process hides from an ordinary user.

**Fix.** Memory, mappings and descriptors are read under a living thread's id, for safe points and restart files too. Deleted files are
found among mappings. Only root may ask their size, so an ordinary user's agent takes each to be full as far as it is mapped. Hidden
descriptors are borrowed with `pidfd_getfd`, which the sandbox's owner may do. System V segments that nothing has attached are
counted from the sandbox's `/proc/sysvipc/shm`, which process 1 opens and the agent borrows.

**Wrong turns.** A mapping's resident size misses the pages that the kernel has written out, which are the ones that take the disk.

**Cost.** An agent that is not root overcounts a large, sparse, deleted file that is mapped.

**Test.** `tests/runtime/test_measured_use.py`.

## Attempt

As an ordinary user, we mapped and deleted a file of holes, and a full one that had been written out. `smaps`, `pagemap` and `mincore` were the same for both. `map_files` was refused even with every capability in a user namespace.
So such an agent must count both or neither, and counting neither lets a job pass its limit.

## Failed attempt in the host

Such a file counted for no more than the job's processes had written. The expected failure passed, as did the three other tests of deleted files.
But `fallocate` takes room without writing: 24 MiB of such files counted as 64 KiB, so a job could fill its owner's disk. It was not kept.
