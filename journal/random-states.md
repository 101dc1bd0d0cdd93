# Restoring random states

`tests/snapshot/random_states.py` builds a tree of processes from a seed: files, locks, mappings, pipes, sockets, epolls, watches, terminals, signals, threads, sessions and orphans.
Its test rehearses and restores each twice, and compares what the processes then see with an undisturbed run. A decline fails it too. CI runs 24 seeds, and `TIDEPOOL_TEST_STATES=5000-6000` picks others.

| Seeds | Exact | Declined | Saved and not restored |
|---|---|---|---|
| 1000 to 1499, before the fix of 5111 | 490 | 9 | 1 |
| 2000 to 2599 and 3000 to 3419 | 1,010 | 10, all 5112 | 0 |
| 90000 to 90399, with write marks | 398 | 2, for a socket's error or urgent data | 0 |
| 610000 to 610999, [for 0.6.0](checking-0.6.md#random-states) | 992 | 7 for a socket's error, and 1 for a FIFO | 0 |

It found bugs 5109, 5111 and 5112. 5111 was a race, which a rehearsal can pass by luck. Seed 2438 is exact only since the generator stopped comparing a new file's inode with a deleted one's.

- **Not compared:** `F_GETFL` no longer shows `O_TMPFILE` after a restore, and a pipe may have more room, as its content is packed.
- **Two of the nine declines did not repeat.** The engine could not pass descriptors (`ETOOMANYREFS`). Presumably the user's other sandboxes had more in flight than the job's own limit of 1,000. The generator no longer lowers that limit.

## Between file systems

With `TIDEPOOL_TEST_DISKS`, each snapshot and restore went to any of three disks of 1 GB, with ext4, XFS and btrfs. Every restore was also [compared](comparing-restored-jobs.md).

| Seeds | Exact | Declined (5112) | Differed | Saved and not restored |
|---|---|---|---|---|
| 10000 to 10149 | 148 | 1 | 1, bug 6104 | 0 |
| 20000 to 21449, after its fix | 1,441 | 5 | 4 | 0 |
| 30000 to 30999, after the fixes of 5104 and 5110 | 997 | 3 | 0 | 0 |
| 40000 to 40999, at 209833e4 | 999 | 1 | 0 | 0 |
| 50000 to 50999, at 7f9c0741 | 997 | 2, and 1 for 4201 | 0 | 0 |
| 80000 to 80029, at 1e2a4690 | 29 | 1 for 4201 | 0 | 0 |
| The 249 of 81000 to 81999 for which there was time, at 0867bc94 | 247 | 2, for a socket's error or urgent data | 0 | 0 |

In the four that differed, the undisturbed twin ran beside the other, and took an flock on `/usr/bin/env` first (5302). The twins now run in turn, and the four are exact.
