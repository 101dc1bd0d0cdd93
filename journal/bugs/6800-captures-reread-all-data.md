# 6800: with many files of software or data, captures took minutes and holds lost work

**Found by.** Independent testing of the core. With 150,000 files of data, `save` failed and `hold` dropped the unsaved work. With a conda environment, a stopping agent saved nothing.

**Causes.**
- Each capture read every file that had ever been opened, from the cache and, one at a time, from the disk.
- Inotify's queue was read only around a check. A job's opens or the check's own overflowed it, and from then on every file counted as opened.
- A folder under 128 MiB was read whole, however many files it had.
- The controller took a snapshot of over a minute for one that would not come, and allowed no time for the check.

**Fix.** A capture reads the files that have been open at any time since the last one, eight at once from the disk. Opens and closes tell which.
The kernel merges like events, so the job's descriptors and mappings are looked at too. If those are hidden, or it has an io_uring, all files are read.
A thread keeps the queue empty, a check's own opens do not count, and an overflow costs one full reading. Any folder of over 1,000 files is watched.
A save or a hold waits for a slow snapshot, and longer by the size of the job's software and data.

**Not enough.** With the host's changes alone, a hold just after the job had read all 150,000 files still lost its work.

**Rejected.** A write lease tells exactly whether a file is open, but fails a job's `open` with `O_NONBLOCK`. `IN_ACCESS` misses mappings and libaio.

**Cost.** The agent handles two events for each file that a job opens there. Each capture still looks at every name. A job that reads all of its files between any two captures still has them all checked each time. A stopping agent does not wait longer for that. A hold of a job whose capture hangs can take half an hour more to give up, plus 100 s a GB.

**Tests.** `tests/host/test_unpacked.py` and `tests/site/test_slow_captures.py`.
