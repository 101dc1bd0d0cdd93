# 1140: a read error and a failed write emptied a node's key

State: fixed.

**Found by** reading the code for others like 1060. A test then made one read of a key give EIO, on a disk that took no write.

**Cause.** A key that cannot be read is put back from its second copy, and was truncated first. If the write failed, the key was empty and had a new change time. That looks like an edit, so the empty file then replaced the second copy.

**Fix.** It is replaced by a rename, and keeps its owner, its mode and any link to it. A flipped bit is still mended in place, which truncates nothing.

**Cost.** An unreadable file is mended only if the node may write in its folder, and owns the file.

**Test.** `test_a_key_outlives_a_read_error_on_a_disk_that_takes_no_write` in `tests/host/test_unreadable_files.py`.
