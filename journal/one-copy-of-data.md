# One user's jobs share a host's copy of large data

**The problem.** Four jobs with the same 1 GB of `data` took 4.3 GB on one host, and started 5 s apart. Each had its own folder so that they would [share no locks](bugs/4304-jobs-share-locks.md), and the packed parts stayed beside those.

A lock belongs to an inode, so on ext4 one copy means shared locks, unless something is mounted in between. Only the last option was built.

| Option | Why not |
|---|---|
| An overlay for each job | It would give both. But Debian 12's bubblewrap cannot mount one, and snapshots and the watch for opened files have not been tried on one. It is the next thing to try. |
| Reflinks | ext4 has none. |
| Hard links to the large files | A dataset of many small files gains nothing, and each link moves the change time by which damage is noticed. |
| One folder for everybody | Another user's job could block this one, for example where HDF5 takes a shared `flock`. |
| **One folder for each user, for data of 16 MB or more** | Chosen. Software, where launchers lock themselves, and small data stay with each job. |

The packed parts of such data are dropped once it is unpacked. When another host or user needs one, it is made again from the files and checked against its hash, so the data still crosses an uplink once.
A check for damage now asks the processes of every job that has the folder, and its verdict holds for all of them.

**Measured,** once, with 1,000 MB of random bytes: the host's whole folder took 1,004 MB, and the four jobs started within 0.8 s of each other, 23 s after `submit`. By arithmetic, sharing alone gives 2 GB, and dropping the parts the rest.

**What users lose.** One user's jobs on a host exclude each other with an exclusive `flock` on large data. A mount that is read-only allows no other exclusive lock. Two users still have a copy each. The controller still books twice the data's size for each job, and a host has it twice while it unpacks.
