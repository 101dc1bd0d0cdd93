# 4111: A mapped, closed and deleted file came back as memory

State: fixed.

Found by independent testing of snapshots, of ordinary programs and of deltas. A job with a scratch array on disk was held for its memory, another died of SIGBUS when it widened its mapping, and a third read zeros after `MADV_DONTNEED` and succeeded.

Only real root can open such a file through `/proc/PID/map_files`. So shared mappings were saved as anonymous memory, and private ones were rebuilt in a memfd, without the pages that the job had overwritten.

The process now gets a *window* for as long as it is held: one more mapping of the file, made with `mremap` and widened until it passes the file's end. A shared one is moved to offset 0 with `remap_file_pages`. For a private one, the job's first page steps aside with `MREMAP_DONTUNMAP` and is put back. The agent reads through the window, and the restore makes a deleted file on the same file system, or a memfd if it was one. A host's file that an update replaced is read the same way, which mends one case of 4212. The limit of 256 MB on private mappings is gone.

A rare failure of the new tests showed an older race: processes that opened a file from `O_TMPFILE` at once wrote its passing path into a record that they share, and the restore failed. Each now has its own.

Considered and not tried: copying into a stand-in, which would write the whole file at each save, and reading through a forked child, which the job could notice.

Cost: about six calls in the job for each such file, and its unmapped rest is now saved too. A snapshot that 0.5.0 took lacks those bytes, and restores as it did.

Tests: tests/snapshot/test_closed_files.py.
