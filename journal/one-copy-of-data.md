# One copy of large data on a host: missed on ext4, for the sake of locks

**The problem.** Four jobs with the same 1 GB of `data` took 4.3 GB on one host, and started 5 s apart. Each has its own folder so that they [share no locks](bugs/4304-jobs-share-locks.md), and the packed parts stayed beside those.

**The target of one copy for all four is missed on ext4,** where they still take one each: 4,001 MB for 1,000 MB of random bytes, against a target of 1.1 GB. In that one run, on a busy machine, they started from 28 to 45 s after `submit`. On 521747c6 they were four folders of 1,001 MB and no packed copy, and started after 27 to 41 s. A lock belongs to an inode, so there one copy means shared locks, unless something is mounted in between.

| Option | What came of it |
|---|---|
| One folder for everybody | Another user's job could block this one, for example where HDF5 takes a shared `flock`. |
| One folder for each user, for data of 16 MB or more | Built as 00a261f4, and taken back before any release. Four jobs took 1,004 MB and started within 0.8 s of each other, in one run. But one job's `flock -n` failed because of another's, which is a wrong answer that 0.5.1 does not give. A warning in the manual was no cure. |
| An overlay for each job | It would give both, and is the next thing to try. See below. |
| Hard links to the large files | They share the inode, and so the locks. |
| **A folder for each job, without the packed parts, and with reflinks where there are any** | Chosen. |

The packed parts of data of 16 MB or more are dropped once it is unpacked. When another job or host needs one, it is made again from the files and checked against its hash, so the data still crosses an uplink once. That saves one copy.

On XFS and Btrfs a further folder then shares its blocks with the first. A second copy of 40 MB added under 4 MB on both. It uses `FIDEDUPERANGE` and not `FICLONE`, as the kernel then compares the bytes, and a damaged folder cannot pass its damage on. The price is that each copy is written once before it is freed.

**The overlay.** One trial, with bubblewrap 0.12 on Linux 7.3 over ext4: a file that was locked outside could be locked inside, it kept its inode number on another device, and inotify on the folder below saw it opened. It was not built, since these were not shown:

- The service's agent is not root, so it needs bubblewrap's `--ro-overlay`. Debian 12's lacks that, and it shows only folders, while `data` is often one file.
- The check for rot reads only files that inotify saw opened. Older kernels are believed to report nothing below an overlay, and rot would then go unseen. Each host would have to prove this first.
- A snapshot must keep a job's open, mapped, watched and locked files there, and restore them on a host that has no overlay.

**What users lose.** On ext4, jobs that run side by side each take the data's size of disk, and start one after another. On any file system they share no page cache. The controller still books twice the data's size for each job.
