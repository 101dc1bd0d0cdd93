# A job's directory in memory

## The problem

0.3.0 kept every working directory on the owner's disk. A job of the reference pool's heavy class (2,000 MiB, mapped, 66 MB of pages
rewritten a second) lost 95% of its time on a disk of 200 MiB/s, saved nothing in 19 minutes, and had its host write 18 TB a day. The
same program in tmpfs, outside any pool, lost 0.04%. The cause is the kernel's write-back, and the directory never needs to be
durable: a restore comes from the holders.

The hard part is not putting it in memory but getting it out. Open descriptors and mappings cannot move, so a directory that outgrows
its memory can only be restarted from a checkpoint, under a new epoch.

## Where the memory comes from

| Option | Why not |
|---|---|
| A tmpfs of the job's allowance | The job meets ENOSPC at the allowance, perhaps for a moment and unseen. That is a wrong answer. |
| A private tmpfs in a namespace that a keeper process holds | Every path goes through `/proc/PID/root`, which `realpath` and bubblewrap's binds do not survive. It also needs `nsenter` under AppArmor. |
| The agent in its own user namespace | It then sees every other user as `nobody`, and Ubuntu forbids it. |
| **A locked folder in `/dev/shm`** | Chosen. It works for any user. The service's unit mounts a private one that is too large to fill. |

These were reasoned about, and only the last was built. The guard against a full disk watches `/dev/shm` as it does the disk, so a job goes there
only if its whole `disk` is free there. A stock `/dev/shm` is half of the memory, so without our unit an 8 GB desktop has room for no job of the default size.
On 8 GB machines without the unit, only one of two jobs of 2,000 MiB got it.

Wrong guess: that `%%` in a unit's mount options is unescaped. It is not, and no host could start as a service until a test in an emulated desktop showed it.

## Which jobs get it

| Rule | Who pays |
|---|---|
| Only if `memory` and the whole `disk` fit | Nobody, but a default job (2 and 6 GB) fits only a host with one slot. |
| Every job starts in memory, and is restarted on disk if it outgrows it | A job with no safe points that writes 5 GB of results at its end runs twice, every time. |
| As that, but a job that has shown no safe point after a minute is restarted on disk | Most of today's programs start twice. |
| **The first, and also a job that has been seen to rewrite much and has just been saved** | Only such jobs, once: the time from that safe point until the restore. |

The last puts the cost on the jobs that gain. What was seen is one number in the job's record, its footprint, which only grows. A job that
outgrows its room reports twice that room, so the next host either gives it more or keeps it on disk, and it cannot loop. In a test, a job that
grew from 32 to 700 MB on hosts of 512 MB started four times. A VM has a footprint from the start, as its memory is known.
So it is never moved. At first it could be, on the smaller footprint that was seen while it booted, and was then started again on the disk for nothing.

Moving at an offered safe point under the same epoch would cost a second and not half a minute. Rule 7 allows a second start only after exit 85, so we did not.

## Others clean /dev/shm

When an ordinary user logs out, logind removes what they have there. The service has its own, but an agent that was started by hand does not.
With its files deleted in that way, a job that counted 100 lines printed 0 and succeeded. The directory now lies between two empty files, by name and by age, so
a cleaner takes one of them first. Both are looked for after each capture, at the job's exit and after its results are read. If one has gone, it is the host's fault.

## What it gains by itself

[computing-jobs.md](computing-jobs.md) has the runs.

## On a host that lends every core

A footprint first had to fit its slot's share of the memory. In the simulator, jobs of 3 GB on hosts of four slots and 12 GB then never moved, even on idle hosts.
Now one may take any free memory, the move is made if the host's whole offer would do, and placement looks for the room. [simulated-costs.md](simulated-costs.md) has the figures.

## Left

- A VM whose disk image outgrows its share goes to the disk with its memory. A capture has one root, so the two cannot be parted.
- `/tmp` and the job's own `/dev/shm` stay on the disk.
- A job that writes its state only just before exit 85 is not seen to rewrite much, since its writes end with its processes.
