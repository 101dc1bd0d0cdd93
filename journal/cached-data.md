# Software and data are checked wherever a job can have read them

**The problem.** A job sees its `software` and `data` in the page cache or, with `O_DIRECT`, on the disk. Either can rot alone. Both must be right before a save or an end counts, and drafts make captures frequent.

## The page cache

| Option | CPU s a GB | Outcome |
|---|--:|---|
| **Read every file that has been open since the last capture** | 0.09 to 0.13 | Chosen. The job runs meanwhile, and jobs that ask together share a reading. |
| Read through a mapping | 0.09 to 0.16 | No gain. Memory's speed is the limit, and not the copy. |
| Read every file that was ever opened | The same | Replaced, as a capture of many files took minutes ([6800](bugs/6800-captures-reread-all-data.md)). |
| fs-verity | Not built | The file system must have been made for it, and a job could swallow the error. |
| Read only what has left the cache, as a mapping and `PAGEMAP_SCAN` tell | 0.002 | Built in 5241a85f, and taken out. It never saw a bit that flipped in a cached page, which 0.4.0 saw within minutes. |
| That, and everything once a minute | Not built | A save or an end in between would count with the flipped bit. |

A host's memory bounds this cost: 1.5 to 2 s for 16 GB. An open file that has left the cache is read from the disk at each capture.

## The disk

The disk is compared with the cache, unless a fact shows that the job cannot have read it ([2902](bugs/2902-direct-reads-meet-unseen-rot.md)).

| Fact | Who is spared |
|---|---|
| The machine's count of sectors read has risen only by the agent's own | Any job on a quiet host, so a sweep of short ones too |
| Between two snapshots no process or thread began, no process ended, and none read from a disk | A steady computation on any host |
| QEMU reads through the cache | VMs |

| Rejected | Why |
|---|---|
| Always compare | Each capture would read all opened data from the owner's disk. |
| Compare once the job's `read_bytes` has risen | Built first. The kernel drops the count of a child that nobody collects, and hides an undumpable process's. |
| Hand `O_DIRECT` to process 1 by seccomp | On paper. A signal or a snapshot can call a handed-over call off, and nothing tells that from [an exit with 85](hidden-exits.md). A loop of `dd oflag=direct` would fail for nothing. A filter also cannot read the flags of `openat2` or io_uring. |
| Refuse or drop the flag | A filter cannot change an argument, or tell `/data` from `/work`. |

**The price.** Where anything else reads a disk, a job pays one reading of its opened files at its first snapshot and its end. One that starts processes, or saves as `files`, pays at each capture for those that have been open since the last.
At first each file had a buffer of 1 MiB, and 1,501 small ones took 2.1 s of CPU. With a buffer of the file's size they take 0.2 to 0.3 s.
A job with Go's toolchain of 15,000 files still waited 11 to 15 s for each such save, on a busy disk. Eight files are now read at once.
