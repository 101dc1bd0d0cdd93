# 704: a full btrfs disk killed a lone broker with SIGBUS

State: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** Another program filled the disk while jobs saved, and the broker died in a commit with nothing in its log.

**Cause.** SQLite writes its `-shm` index through a shared mapping. btrfs needs new space to dirty such a page again, and without it the write gets SIGBUS.

**Fix.** The index is made with copy-on-write turned off. The database and its log keep btrfs's checksums. The broker then stayed up through six fills.

**Failed attempts.** Setting the flag only when the file was new changed nothing, twice: a crash leaves the old index, and the flag takes only on an empty file. A starting broker now removes an index that no process is using.

**After a snapshot of the volume,** btrfs copies each page once more, and the SIGBUS came back. On a nearly full disk, each commit and scrub now first has the kernel make the mapped pages writable, which fails with an error (`ledger/index_pages.py`). That needs Linux 5.14.

**Cost.** One `statvfs` a commit.

**Test.** `test_the_file_that_sqlite_maps_needs_no_new_space_on_btrfs` and the last one in `tests/server/test_ledger_disks.py`, which needs root.
