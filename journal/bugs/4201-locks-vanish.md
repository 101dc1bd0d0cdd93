# 4201: File locks vanished at a restore

State: fixed. Some cases are declined, and a lock that might not be kept fails its job aloud.

Found by independent testing of snapshots. CRIU discards the locks of a descriptor that it has seen in another process, but POSIX locks are each process's own. They are now kept.

An flock or an OFD lock belongs to an open file, which a mapping keeps alive after its descriptor is closed, as in every JVM. CRIU opens a file afresh for its mappings. Process 1 now reads `/proc/locks`, which adds some 20 ms to each pause, and tries each of the job's mapped files for a lock whose taker has ended. The restore opens each such open file once, locks it, and uses it for all its mappings and descriptors. So a lock also outlasts a descriptor that is closed after the restore.

Whether a mapping was made through a descriptor is asked of the kernel, which joins two neighbouring mappings only if they are of one open file. That failed at first for a private mapping with pages of its own, until the probe shed its ties to them.

Two mappings are compared in the same way. Nothing shows which of two open files holds a lock once both descriptors are closed: `/proc/locks` names only the inode and the taker, and the one test is to unmap one, which would end the lock. The first fix gave it to both, so it lasted too long. That snapshot is now declined, unless each has a lock of its own.

A lock may also be taken after a restore, through a descriptor that was mapped before it. So mappings get their descriptor's open file back, locked or not, on memfds and read-only mounts too. Trying the likeliest descriptor first cut the pause of a job that had opened and mapped one file 64 times from 3.3 to 0.2 s. 1,000 such mappings add about 1 s.

## Read-only mounts

Other jobs have the same inodes (5302), so a lock there may be anybody's.

| Lock that no descriptor of the job holds | Now |
|---|---|
| An flock whose taker is in the job | Kept. |
| An OFD lock, which names no taker | Kept if it is a reader's. If it was another's, the job sees what it saw before, and no job can ask for a writer's. A writer outside the pool would wait for it. |
| An flock whose taker has ended | Declined, as a wrong one could hang the job. Only an agent in the host's own PID namespace sees it. |

The last two are not sought on programs and libraries, or one job could stop the saves of all.

## Attempt

**Open in 0.5.1:** a lock that is first taken after a restore is not held by an older mapping if that is beyond 1,000, is of one of dozens of opens of one file that lie out of order, or is of an `O_DIRECT` descriptor or a memfd that is sealed against writing.

The limit was taken out, and jobs with many open, mapped files were run. With 3,000 the pause grew from 1.1 to 4.1 s. With 15,000 it was 26 s, and the restore failed. With the limit that job pauses for 6 s and is restored.

## Noticing it

Declining such jobs worked, but then they are never saved, and almost none of them ever takes such a lock.
So the snapshot lists the descriptors that it could not ask about. The restore marks their open files with `F_SETSIG`, which follows `dup` and `fork`, and hands `flock` and `F_OFD_SETLK` to process 1. A lock through a marked file ends the job, before it is granted, and names the file.
Later snapshots pass the marks on. A job with nothing in doubt gets no such filter.

| Option | Why not |
|---|---|
| Send the job back | The same snapshot restores in the same way. |
| Go by the inode | A lock through a new descriptor is sound, and usual: HDF5 takes one at each open. |
| Keep a copy of the descriptor to compare with | That would itself keep the lock. |
| Fail only when the descriptor is closed | Every `close` would be handed over. |

**Wrong turn.** The first restore crashed the engine, because the diverter sent every call that it did not know into the shim.

**Cost.** Such a job fails though it might have unlocked the file before it closed it, and `F_GETSIG` shows 63. Its locks take a round trip to process 1.

## Another process's descriptor

A mapping whose own descriptor was closed was compared only with its own process's. If another process that mapped the file still had that open file, its lock ended too soon, in silence.
Doubting all such descriptors would fail workers that each map a file and lock it through a second open. So the process now borrows each with `pidfd_getfd` while it is frozen, and the kernel is asked as before.

It is not asked if it has POSIX locks on the file, which closing the copy would end, or beyond 2,000 tries, which 45 such workers reach.
Those descriptors are doubted, so a later lock fails the job aloud. If one is locked already, the snapshot is declined.

## Yama

Yama refused the borrowing, except from a descendant or a restored process. In an emulated guest with Linux 6.1 and `ptrace_scope` 1, the first three of seven sound programs were tried: one failed at its lock, and two were never saved.
So on that refusal the descriptor's owner now lets the job trace it, as it would after a restore. The kernel logs each first refusal. `drills.platforms` has such a job, `locks`.

## One address

A mapping without a descriptor was taken for a fork's copy of any other at its address, even after the kernel had said that it was not. But forked workers have one layout, so their own mappings land at one address too, and a lock lasted too long in silence. The earlier tests had used mappings of unlike sizes.
Trusting the address only for the taker's descendants left the same bug between a parent and its child. Linux compares open files only through descriptors, or within one address space. So once no descriptor is left, another process's mapping at the same address declines the snapshot.

**Cost.** A job that locks, maps, closes and forks is not saved while both have the mapping. Python's `mmap` keeps a descriptor. Failing only when the lock is contested would also fail each true copy, and that costs more than a decline.

Tests: tests/snapshot/test_mapped_locks.py, and "POSIX locks through an inherited descriptor" in tests/snapshot/test_shared_state.py.

The sound job that is failed is an expected failure, the last of `tests/snapshot/test_mapped_locks.py`.
