# 11121: `fallocate`s into a file that had its size still evicted a neighbour

State: fixed.

**Found by** independent testing of the fix of [10212](10212-fallocate-under-max-disk.md). A job set its file's size and reserved it in pieces of 90 MB. It took 3.8 GB.

**Cause.** Process 1 guessed what a call would add, and took blocks anywhere in the file for blocks of the call's range. Pieces under 64 MB, like plain writes, were never asked about at all.

**Fix.** The agent counts a call in full. Only if that would pass the limit does it measure, and it then asks the file system which blocks the range has.

And however the room was taken, a job that finds its own `disk` no longer free first has its neighbours measured. One that is far past its limit is stopped, and what it has counts as free.
If the disk was ever full, all its jobs still go back, as any of their writes may have failed.

**Tests.** `test_nor_do_blocks_elsewhere_in_the_file_excuse_a_call` and the last of `tests/runtime/test_refused_writes.py`.
