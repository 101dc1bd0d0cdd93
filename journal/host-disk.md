# A host's disk that is smaller than its offer

## The problem

0.3.0 offered the `disk` of `node.toml`, whatever was free, and looked four times a second for less than 16 MB. With 40 MB free,
a job wrote a temporary file of 60 MB, got ENOSPC, deleted the file and **succeeded with 41943040 for 60000000**. A refused `fallocate`
moved the free space not at all, and gave 0. A job that outgrew the disk was placed there again and again, and each time took its
neighbours along. `tests/acceptance/test_full_disks.py` has these.

## Options

| Option | Found |
|---|---|
| Ask the kernel who was refused | Nothing tells an ordinary user. seccomp sees no results, fanotify's error events need root and leave out ENOSPC, and the tracer cost too much. |
| Look for "No space left" in the output | `2>/dev/null` hides it. My first tests passed on 0.3.0 only because `head`'s complaint could not be spooled either. |
| A file system for each job, in an allocated file | Exact, but mounting needs root. Not built. |
| A ballast file that shrinks as the job grows | What it gives up goes to whoever writes first, so it promises nothing. Not built. |
| **Run a job only while the rest of its `disk` is free** | By itself it stops every case in which the job runs out alone, `fallocate` too. It costs one `statvfs` at each capture and at the end. |
| **Note the low-water mark in a thread** | By itself it catches what others do, and inodes. Figures below. |

Both are in `host/runtime/host_disk.py`, around the sandbox of either runtime. The offer is what is free and what the host's jobs and copies
already take, less their promises and 128 MB. The second rule trips at 64 MB, so a new job does not start on the edge.

Each job is compared with its own promise, not with the sum. So when the owner takes space, small jobs stay.

## What the thread sees

Another process filled an ext4 loop device and freed it, 20 times each, on a 32-core VM under a load of 17.

| Filled by | Held for | 400 MB free | 20 GB, looking at least every 50 ms | 60 GB, as built |
|---|---|--:|--:|--:|
| Writing | No time | 20 | Not run | Not run |
| `fallocate` | 60 ms | 20 | 20 | 4 |
| `fallocate` | 10 ms | 20 | 14 | 0 |
| `fallocate` | No time | 6 | 0 | 1 |
| The thread's share of a core, only while a job runs | | 2.4 to 5.7% | 0.27% | 0.03% |

It looks again before 100 GB/s could fill the disk, which no writing reaches, and at least every 2 s. A bound of 50 ms cost nine times the CPU and
still missed the short ones.

Sampling cannot see a disk that `fallocate` takes and frees between two looks, and `statvfs` does not show a user's quota. Each case needed its own answer.

| Case | Answer | Tried |
|---|---|---|
| A user's or group's quota | `quotactl` needs no privilege for one's own, so its room is read along with the disk's | A real ext4 quota, in `drills.desktop shared` |
| A quota of btrfs | Its limits and use are in sysfs | On a loop device |
| A job's own `fallocate`, which may also starve its neighbours | The [seccomp filter](hidden-exits.md) hands over those of 64 MB or more. One that cannot fit ends the instance before it is made. | On tmpfs and ext4 |
| Anyone's, on XFS | XFS counts the blocks that it has ever allocated. More than was free at the last look means that it may have been full. | On a loop device, with no look during the fill |
| Another user's, on ext4 | ext4 has no such counter. But the service gives its group the reserved blocks, which that user cannot take. | In the same drill |

**A gap is left:** root's `fallocate` on ext4, anyone's there without the service or without reserved blocks, and anyone's on btrfs. NFS and ZFS have quotas that `quotactl` does not show.
Only a file system of the pool's own would close it all, and that takes the whole lent disk from the owner for good.

## Hosts that share a disk

A local pool's twelve hosts would need 72 GB to back a slot each. With `overcommit_disk` a job of exactly the default size is not backed. It
needs as much again as it has, up to 1 GB, so the job that grows leaves before its neighbours notice. Any other size is backed as usual. After a loss the host
offers only what is free for 10 s, doubling each time, so a job that fits nowhere comes to wait.

## XFS and btrfs

- XFS gave a file of 140 MB 255 MB of blocks, sparse or not, until it was closed. Counting no more than a file's length would miss the sparse
  one, and let `fallocate --keep-size` hide any amount. So once a job seems over its limit there, FIEMAP says what lies past each file's end,
  and up to three times the file's own blocks are excused.
- On a full btrfs a second write to an allocated, mapped page is a SIGBUS, which killed the agent. `chattr +C` was not tried, since a snapshot undoes it.
  Tables now stay in memory on file systems that copy on write, at about 1 MB for each GB of state.
- XFS refuses a link's target of over 1,023 bytes. That was taken for a broken host. A limit for the whole pool would have made stored checkpoints
  unusable, so the host just declines the job.
