# 501: two fetches into one folder swapped files

State: fixed.

**Found by.** Independent testing of the clients. One file had another's bytes, and one of the commands exited with 0.

**Cause.** Every file of a bundle was written under one temporary name, the same in both commands. One renamed what the other had just
written.

**Fix.** The temporary name is random. Fetches into one folder also take turns, by a lock on it, but nothing depends on that lock, which NFS
and Lustre may not give. Just before each rename the name is looked at again: something that has appeared since is not replaced without
`--overwrite`, and a file of the same fetch never is. That catches `A.txt` and `a.txt` on a disk that ignores case.

**Wrong turns.** A temporary name for each file still lets one command rename the other's half-written copy. `link` would refuse a taken
name atomically, but the disks that ignore case often have no hard links. So a window of microseconds remains against programs that take no
lock.

**Cost.** Two more `stat` calls for each file.

**Test.** `tests/files/test_unpacking_beside_others.py`. The disk that ignores case is imitated there, and no real one was tried.

**The window is closed** wherever the disk has hard links: without `--overwrite`, a file gets its name by `link`. Elsewhere, as on FAT, it remains.
