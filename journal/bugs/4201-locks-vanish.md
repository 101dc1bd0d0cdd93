# 4201: File locks vanished at a restore

State: fixed, but in one case a lock now lasts too long.

Found by independent testing of snapshots. CRIU discards the locks of a descriptor that it has seen in another process, but POSIX locks are each process's own. They are now kept.

An flock or an OFD lock belongs to an open file, which a mapping keeps alive after its descriptor is closed, as in every JVM. CRIU opens a file afresh for its mappings. Process 1 now tries each of the job's mapped files for a lock, and only if there is one reads `/proc/locks`, which takes milliseconds. The restore opens each such open file once, locks it, and uses it for all its mappings and descriptors. So a lock also outlasts a descriptor that is closed after the restore.

Whether a mapping was made through a descriptor is asked of the kernel, which joins two neighbouring mappings only if they are of one open file. That failed at first for a private mapping with pages of its own, until the probe shed its ties to them.

Nothing shows which mapping of a closed descriptor holds a lock. All of the taker's do after a restore, with their copies in forks, so a taker that mapped the file through two closed descriptors keeps the lock until it unmaps both. An OFD lock names no taker, and is declined if processes have unrelated mappings that might hold it. Locks on files of read-only mounts, which are the host's, are kept only through descriptors.

Tests: tests/snapshot/test_mapped_locks.py, and "POSIX locks through an inherited descriptor" in tests/snapshot/test_shared_state.py.
