# Asking the disk

## The problem

A write that fails on its way from the cache to the disk is not reported to its writer, who has long since been told that it worked. Once the kernel has dropped the page, the file holds zeros or older bytes
([10201](bugs/10201-failed-write-back.md)). A file system that has turned read-only refuses later writes, which most C programs do not check ([10202](bugs/10202-read-only-disk.md)).
The host knew only of a full disk and of btrfs's counts.

## The rule

A host notes its file system's count of failed writes while a job's directory is still empty. It asks again *after* it has read a capture or the results, and at the job's end, and it then makes one write of its own.
The kernel notes a failure before it drops the page, so an answer that comes after the reading covers all that was read. Nothing need be written out first: a page that is still in the cache is right.

## How to ask

| Way | Finds | Cost |
|---|---|---|
| `fsync` or `sync_file_range` on each file | Not a failure that anyone has been told of, nor one whose inode has left the cache or was deleted | Not built |
| `fanotify`'s `FAN_FS_ERROR` | Needs `CAP_SYS_ADMIN` | Not built |
| BPF on `filemap_set_wb_err` | All, but only for the service and root | Not built |
| `syncfs` on a descriptor that the agent keeps | All, from Linux 5.8 | It first writes out what every user has left in the cache |
| `fsync` on an empty overlay that is mounted `volatile` | The same, from Linux 5.11 | Nothing is written |

A volatile overlay skips every sync, and in exchange fails each one for good once the file system under it has failed a write. So it is a way to read the kernel's note alone. Any user may mount one in a user namespace.
The agent does so once, and again after a failure. Where that cannot be done, as with no overlay module, it uses `syncfs`, and says so in its log.

Milliseconds for the question and the write, on loop devices of a busy machine: the median of five, and the worst.

| | Overlay, nothing in the cache | Overlay, 256 MB | `syncfs`, nothing | `syncfs`, 256 MB |
|---|--:|--:|--:|--:|
| ext4 | 0.10 (0.12) | 0.20 (0.25) | 1.9 (2.2) | 574 (665) |
| XFS | 0.09 (0.10) | 0.21 (0.21) | 1.7 (3.5) | 167 (276) |
| btrfs | 0.12 (0.17) | 0.32 (0.36) | 2.7 (4.1) | 219 (261) |

None of that is in the pause. The mount adds 25 ms to an agent's first job. `syncfs` would also have made a last save wait for the owner's own copying, and written out every temporary file that was about to be deleted.

## What it costs

The note names no file. So a failed write of the owner's, on the same file system, sends the host's jobs back too. They are *lost*, as after an error that btrfs has counted, and so is a job whose files have rotted.
The first version called both a fault of the host. That benched it as a holder too, and in a pool of five that had lost two hosts the job could not be saved. A disk that takes no writes still fails the next job's set-up.

## Failed requests

A read or an `O_DIRECT` write that fails on ext4 or XFS is reported to the program alone, and leaves no note. Only the last two ways were built.

| Way | Against it |
|---|---|
| `ioerr_cnt` in sysfs | It is only SCSI's, and counts harmless answers too. |
| Each system call's `EIO`, by BPF | It slows every call on the machine, and a terminal gives `EIO` in plain use. |
| The raw tracepoint `block_rq_error`, which the service's rights reach | Only a program under the GPL may read which disk it was, so a bad USB stick would count. It misses LVM's own errors. |
| The trace events `block_rq_complete` and `block_bio_complete`, held by the agent | Its exit took 0.3 to 0.6 s for 0.005, as the kernel waits for a grace period at each. |
| **The same, pinned** | The kernel lets go of them in the background. They need root, so the service's unit pins them before its agent starts. |

The kernel skips such a program on a core that is inside another, so an error in those microseconds can be missed.
