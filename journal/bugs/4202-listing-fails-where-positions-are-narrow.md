# 4202: A restored job lists nothing where a folder's positions are limited

State: fixed. A job's directory is kept off such a tmpfs, and a host with such a disk takes no snapshots.

**Found by** independent testing with outside programs. A restored job made 3,000 files, its shell counted 0, and it succeeded. That was on ext4 without `dir_index`, and under an imitation of tmpfs in Linux 6.6 to 6.8.

**Cause.** Between two calls the shim keeps a listing's place in the descriptor's own position. Names made since a restore have positions above 2^62, and those from an indexed ext4 have 63 bits too. Such file systems refuse the seek, and the shim failed the listing.

**Fix.** If the seek is refused, the kernel gets the position's first 30 bits, in the range from 2^31 to 2^32. A batch never ends between two names that share those bits, so none is repeated or missed. The value needs no table, so it holds after a further move. The reverse is needed too: `seekdir` to a wide position is now trapped, and narrowed in the same way.

The engine seeks too, for a listing that was under way at the move. That failed the restore with "Can't restore file pos". It now narrows the position by the shim's own function.

**Rejected.** An index into the table changes at the next restore. A note in the process's memory is not shared with others that have the descriptor.

**Test.** `tests/snapshot/test_unlike_hosts.py`, on ext4 without an index. No real Linux 6.8 was run.

**The host's proof** briefly held a half-read folder. Under the imitation of Linux 6.8 its restore did fail, and the host then took no snapshots at all. So that state is left to each job's rehearsal.

**Cost and limits.** Seeks past 2 TiB go through the shim. On such a file system, `seekdir`, or a listing that was half read on another, lands one name early if those two neighbours share 30 bits: once in 350,000 times for 3,000 names. Processes that 0.5.0 restored keep their old shim.

**An attempt at those neighbours.** Before it narrowed a position, the engine hashed the folder's names, and failed the restore if an earlier one shared its 30 bits. The expected failure's job was then refused, and other half-read listings were restored as before.
It was undone. A job that has only such hosts would be held for good, as the refusal comes after the save. And the engine knows only the positions of names made since a restore, not those from an indexed ext4, which is the usual case.

## Keeping off such file systems

An agent now seeks to 2^62 in its folder and in `/dev/shm` as it starts. If its disk refuses, it is unsafe and says to turn on `dir_index`. If `/dev/shm` does, no job's directory moves there, and `check` does not use it either.

`unsafe_hosts` and every local pool still let such a host in, so the wrong listing stood among the limits for a while. Now the host also fails its proof of snapshots, and can run only jobs that save at an exit.

**Cost.** On Linux 6.6 to 6.8, a job that rewrites much stays on the disk, as it already does before 6.6. No real 6.8 was run.

**Test.** `tests/host/test_safeguards.py`. The expected failure still shows what such a disk would do.
