# 4201: File locks vanished at a restore

State: partly fixed. Two cases are declined, and one is open for jobs with very many mappings.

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

**Open:** a lock that is first taken after a restore is not held by an older mapping if that is beyond 1,000, is of one of dozens of opens of one file that lie out of order, or is of an `O_DIRECT` descriptor or a memfd that is sealed against writing.

The limit was taken out, and jobs with many open, mapped files were run. With 3,000 the pause grew from 1.1 to 4.1 s. With 15,000 it was 26 s, and the restore failed. With the limit that job pauses for 6 s and is restored.

Tests: tests/snapshot/test_mapped_locks.py, and "POSIX locks through an inherited descriptor" in tests/snapshot/test_shared_state.py.
