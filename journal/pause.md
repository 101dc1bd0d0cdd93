# The pause

This is the capture of 0.3.0. [One pass](one-pass.md) replaced it.

## The problem
The simulator showed that the pause was the largest part of lost time, which goes as its square root. A capture read the
job's files and the base and wrote what differed, all while the job stood still: 0.4 to 1.8 s for 3 GiB. Stopping and
continuing the sandbox was only about 5 ms of that.

## Reading faster
`experiments/pause/ways.py` times bare loops over 3 GiB with 2,000 MiB changed, on four cores of a VM whose load was 60 to 75.

| Way | ms, median (range) of three |
|---|--:|
| The floor: read every byte once | 122 (105-124) |
| Compare only, with `pread` | 908 (514-1,171) |
| Compare only, mapped in the pause | 762 (556-835) |
| Compare only, mapped beforehand | 257 (229-297) |
| That, and copy out with `pwrite` | 945 (781-1,055) |
| That, and copy to a mapping that is cached | 951 (725-1,180) |
| That, and copy to a mapping that is already writable | 443 (306-559) |
| The same in C | 347 (212-432) |
| BLAKE3 of each 64 KiB, mapped | 349 (297-564) |
| GMAC of each 4 KiB, mapped | 791 (536-879) |
| GMAC of each 64 KiB, with `pread` | 237 (205-271) |
| **GMAC of each 64 KiB, mapped** | 203 (173-241) |

Comparing reads two copies, so it takes twice the floor at best, in any language. A keyed hash reads one. But 64 KiB is too
coarse by itself: 300 MiB of scattered pages touch four blocks in five.

## Not reading at all
`experiments/pause/without_reading.py` shows each of these on 1 GiB.

| Way | Costs | Why it lost |
|---|---|---|
| A read lease on a closed file, which is read after the pause | The whole pause was 4-8 ms at 64 MiB | It was built and taken out. An open with `O_NONBLOCK` fails under a lease, and `truncate` opens so: a job went on with the wrong file. |
| The page cache's dirty bits | 3 ms | Any write-back clears them, and 100 changed pages showed as 24,576. |
| Soft-dirty bits | 3 ms | They belong to one process's mapping, so they cannot see `write`. The test kernel lacks them too. |
| A reflink, on XFS in a loop device | 0.2 ms clean, 92 ms with 1 MiB dirty, 359 ms with 40 MiB | It writes the dirty pages to disk first, and ext4 has none. |
| Skipping files by ctime | 139 ms against 428 ms, for 50,000 small files | A second write through a mapping does not move it, and it rests on a clock. |

`PAGEMAP_SCAN` was not tried: it needs a userfaultfd inside each of the job's processes, and cannot see `write` either.

## The choice: a head start, then a sweep
The large files are captured while the job runs, so that the hash has only the last moment's changes to find, and its
coarseness hardly matters. The early copy may be torn. It is tagged as it lies in the store, so the pause alone decides what
is saved. The sweepers are processes, which gives each a core and keeps a SIGBUS from the agent.

| 3 GiB; pause in ms by the job's clock | 40 MiB changed | 300 | 2,000 |
|---|--:|--:|--:|
| A mapping changed all the time, before | 375, 434 | 650, 916 | 1,754 |
| **The same, now** | 89, 92, 102 | 81, 84, 111 | 95, 125, 158 |
| All changes made just before the safe point, now | 144 | 417 | 607 |
| A new file at each safe point, before | 533 | 1,134 | 2,297 |
| The same, now | 416 | 1,281 | 2,942 |

Each figure is one save, on four cores of a VM whose load was 25 to 45. Old and new ran one after the other. On a quiet VM,
in three alternating runs, the median for 64 MiB with 2 MiB changed went from 19-24 ms to 13-17 ms.

It risks one thing that comparing did not: a changed block with an unchanged tag would be saved stale. GMAC's bound holds for
any content as long as the key is secret, and makes that less likely than 2^-115 for each block. A hash with no such proof,
such as XXH3, was not considered.

## Sweeping by content
The sweepers first knew blocks by their place in files that the base had. So a first capture, a file written anew and small
files all went the slow way. Now they know a *set* of tags, list the directory themselves, and stage any block whose tag is not
in the set. The pause yields only tags. Afterwards the agent finds the content for each, and checks every block that it reads
back against its tag.

| Other ways | Why not; none was built |
|---|---|
| Hold a new file open, and read it after the pause | If the job writes to it meanwhile the checkpoint is lost, and proving that it did not rests on leases or inotify. |
| inotify for small files | It misses writes through a mapping, so every mapping and every descriptor in flight would have to be found. |
| Keep small files mapped | A quarter of 50,000 files takes 150 ms, and listing them with `lstat` alone 53 ms. It might halve the pause, for a mapping each. |
| A head start from the job's start | It would copy a directory that is still empty. Instead a large job's first safe point is let pass, if it would save under 30 s. |

`python -m drills.bench.pause`, on a quiet 32-core AMD EPYC VM, with e820cf2 and 1b3c3dd in turn, three runs each. Real jobs.

| Pause in ms, by the job's clock; 3 GiB and 4 cores unless stated | Before | After |
|---|--:|--:|
| A first capture that was due | 2,234, 2,384, 12,571 | 150, 214, 274 |
| A first capture with no head start (`--first unasked`) | as above | 620, 622, 792 |
| The same on 8 cores | 2,182, 2,311, 2,410 | 350, 468, 471 |
| 40 MiB changed in place | 189, 201, 228 | 144, 219, 254 |
| The same on 8 cores, now with 8 sweepers | 161, 188, 238 | 103, 135, 140 |
| A new file each time, 40 MiB changed | 489, 782, 800 | 252, 274, 346 |
| The same with 2,000 MiB, changed before the head start | not run | 197, 242, 315 |
| 50,000 small files, 3% rewritten (`--mib 1 --changed 1 --files 50000`) | 970, 999, 1,293 | 242, 294, 375 |
| The same on 8 cores | not run | 179, 237, 272 |
| Their first capture | 982, 1,108, 1,156 | 255, 260, 407 |

The old code took twice as long here for a change in place as in the table above, so compare only within a table.
Besides the tests in CI, 600 seeds of hostile changes, many made during the head start, were restored exactly.

## Wrong guesses
- *A lease only ever delays a writer.* The failure under `O_NONBLOCK` was known and judged rare. A review produced a wrong
  result from a three-line shell job.
- *Sealing costs 0.2 s for each GiB of state.* With scattered changes it takes 1.5, 7.5 and 24 s, and did before too.
- *Four sweepers will list 50,000 files in 85 ms.* A file costs 12 to 19 microseconds, not 5, and each sweeper reads every directory.
- *Any random bytes will do for a benchmark.* Pages cut from one 32 MiB pool made a seal of 300 MiB take over 30 s, probably
  because the encoder took them for moved data. A real job could do the same.

## What is left
- The steady pause is the time to read the state once. Only more cores have shortened it.
- A safe point that is not due has no head start, and compares in the pause if there is a base. So does a directory that is more
  than 32 deep, has a file that the agent's user may not read, or has more than doubled in small files since the head start.
- The job is told that a checkpoint is due 1 to 6 s later. Staged blocks can take as much disk as the state, for a moment.
- The test VM delays write-back for ten minutes and has fast memory and AES units. No real desktop has been measured.

## Two ways that a head start saved the wrong thing
Both were found by reading, and then shown by tests. Each gave a checkpoint whose hashes were sound.

| Fault | Now |
|---|---|
| It was kept by job, and its sweepers list the directory that it began with. A second instance on the same host could use the first's, while that was being cleared away. | It serves only its own directory. |
| A block that was copied early was tagged then, and hashed only when the version was sealed, perhaps hours later. Rot in between, in it or in the base's pages that it shared, became the job's state. | Blocks that the base has no hash for are tagged again after the pause. That reads what has changed once more. |
