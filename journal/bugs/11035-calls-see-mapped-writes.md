# 11035: calls saw each other's writes through `mmap`

State: fixed. Found by independent testing of the commands and connectors.

**Seen.** In a directory in memory, calls that each added 1 to a mapped input returned 1, 2, 3 and so on.

**Cause.** A changed file was told by its times. On tmpfs a write to a page that was read first moves none.

**Fix.** inotify names the files in memory that a call has had open for writing, and their hashes are compared. Only the smallest 32 MB are hashed, and any other ends the batch.

**Cost.** Calls that open a large file in memory for writing, as SQLite does, get a job each.

**Test.** `test_a_call_gives_what_it_would_at_home[file in memory that calls map]`.
