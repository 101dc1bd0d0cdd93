# 4201: File locks vanished at a restore

State: fixed, but one case is declined, and one cannot be told from the host's own locks.

Found by independent testing of snapshots. CRIU discards the locks of a descriptor that it has seen in another process, but POSIX locks are each process's own. They are now kept.

An flock or an OFD lock belongs to an open file, which a mapping keeps alive after its descriptor is closed, as in every JVM. CRIU opens a file afresh for its mappings. Process 1 now reads `/proc/locks`, which adds some 20 ms to each pause, and tries each of the job's mapped files for a lock whose taker has ended. The restore opens each such open file once, locks it, and uses it for all its mappings and descriptors. So a lock also outlasts a descriptor that is closed after the restore.

Whether a mapping was made through a descriptor is asked of the kernel, which joins two neighbouring mappings only if they are of one open file. That failed at first for a private mapping with pages of its own, until the probe shed its ties to them.

Two mappings are compared in the same way. Nothing shows which of two open files holds a lock once both descriptors are closed: `/proc/locks` names only the inode and the taker, and the one test is to unmap one, which would end the lock. The first fix gave it to both, so it lasted too long. That snapshot is now declined, unless each has a lock of its own.

A lock may also be taken after a restore, through a descriptor that was mapped before it. So the first 64 mappings of the job's open files get their descriptor's open file back, locked or not. Later ones, and those of memfds, do not.

On read-only mounts the first fix kept no such lock. An flock is now kept there if its taker lives. An OFD lock names no taker, so on the host's files it cannot be told from another job's (5302), and is kept only through a descriptor.

Tests: tests/snapshot/test_mapped_locks.py, and "POSIX locks through an inherited descriptor" in tests/snapshot/test_shared_state.py.
