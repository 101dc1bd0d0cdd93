# A restored job's speed

After one night nearly every job is a restored one. Against the same program outside, `drills.bench.real_programs slowdown` gave 11 to 18% for a loop of `stat`,
and 110 to 124% for a pipeline of brief programs, which lost 38 to 40% even before a restore. The targets are 3% and 10%. **Both are still missed after a restore.**
[The shim's design](snapshot-identity.md) stays.

All runs are real, on four cores of a Xeon VM at a load of 45 to 60, which other work shared. Sandboxes of each version stayed up, and took turns with the run outside.
A cell is the median of 15 or 21 such turns, in CPU time with process 1's. The same cell moved by up to 20 points from run to run, so we went by timelines
(`perf record -e raw_syscalls:sys_enter,exceptions:page_fault_user`), profiles' shares and process 1's own time.

## The loss before a restore was the benchmark's

We suspected the namespaces or the filters. But a job has `LANG=C.UTF-8`, and the run outside had no locale, so each program inside opened and mapped 14 more files.
With the same variables on both sides the pipeline lost -1 to 1% before a restore. The benchmark now sets `LANG` outside, so **its figures do not compare with earlier ones**.
A user who has no locale outside does pay that.

One loss was ours. The sandbox's `sitecustomize` imported `importlib.util`, and with it `contextlib`, `functools` and `collections`, in every Python.

## One start of `sort`, after a restore

| Step | µs, under tracing | Since |
|---|--:|---|
| The first trap: process 1 checks the page through `/proc` and writes the lead | 60 | The same |
| The second: it copies the shim | 30 | The same |
| Dropping the lead, and mapping the table | 32 | The same |
| Rewriting the loader; the C library | 35; 55 | Fewer probes |
| 15 faults in the table and the shim's state | 45 | 7 |
| **A third trap, with tracing, at `getrlimit`** | 125 | Gone |
| On a host with another raw clock: **a fourth, at the loader's `arch_prctl`,** and a search of `/proc/self/maps` | 60 to 140, in process 1 alone | Gone |

Those two places could never be rewritten, as an `xor` or a store stands between the call's number and the call. Both calls were added to the filter after the last tuning.
The fourth is met on almost any real move between hosts, and by no benchmark on one machine. A scan of glibc 2.36, its loader and musl found one more such place, musl's `sigaction`.
A test now counts a program's waits. It failed in two runs of six, and showed an older fault: process 1 looked up a place's file only after it had let the thread go.
A program that ended just after that call could win the race every time, and the place was never listed. It now looks first.

## Changes

| Change | Its own gain |
|---|---|
| A stub may hold those few other instructions | `sort` in a loop: +74% to +44% in one run, and +37% to +26% in another. Process 1's time fell from 320 to 150 µs a program. |
| That, and the vDSO is found through `auxv` | With another raw clock, `sort` went from +46% to +17%, and process 1 from 380 to 150 µs. The two were not timed apart. |
| Starts are sampled for each place. A program that came after the first 64 starts had needed 1,024 of its own to be listed. | A static Go program: process 1's time fell from 235 to 110 µs, and the loss from 23 to 35% to 6 to 10%. |
| A file that the snapshot did not know is looked up among the devices, and not among all mounts | `stat` of a new file, in C: +65% to +37%, which is what an old file cost. No benchmark had that shape. |
| A Bloom filter beside the table's header | 8 faults fewer for each start. In time, +26% to +22%, which is within the noise. |
| A caller that we have just woken on our core is not taken for one that queued | Its second trap had moved it to another core, if the job ran at process 1's priority. Not timed. |
| `stat` goes first in the shim, and makes its own call | None that could be measured. The shim's share of a loop in C went from 15 to 13%, of which 4.5 points are the kernel's return. |
| **One filter,** with the refusals at its head, in place of two | The filters' share of Python's `stat` loop fell from 6.2 to 3.2%. In C, 28% over a fresh job became 21%. |
| `sitecustomize` uses the import machinery that is loaded already | Python that starts programs and Pythons, before a restore: +16% to +5% |

| Over the run outside, with all but the one filter | Before a restore | After: old | New |
|---|--:|--:|--:|
| Pipelines | +1% | +35% | +24% |
| The same in elapsed time | +2% | +45% | +31% |
| `sort`, one at a time | -7% | +54% | +18% |
| A static Go program, likewise | -6% | +15% | +6% |
| Python that starts programs | +5% | +24% | +15% |
| `make` with a compiler | 0% | +1% | +7% |
| `find` | -10% | 0% | -3% |
| Python that calls `stat` | +7% | +29% | +23% |
| C that calls it on a new file | +2% | +69% | +30% |

A later run put Python's `stat` at 8 to 9% over a fresh job, with one filter or two. Its profile says about 6%: 3.4 in the shim and 2 to 3 in the filter.

With the one filter, `drills.bench.slowdown --same-priority --pairs 7` gave these medians of elapsed time, before a restore and after: the pipeline +4 and +24%, brief Pythons +12 and +26%,
`stat` -3 and +20%, and on a new file +23 and +46%. The quartiles of `stat` were 32 to 80 points apart. In `real_programs slowdown` the job gave way to the other work on its cores:
+22 and +30% for `stat`, and +168 and +50% for the pipeline. No run had a quiet machine.

## The floor

`exec` leaves a process no memory and no handler, so one trap is the least. Each new program then needs about 19 pages of its own (7 for the shim, its state, its stubs, and 9 or so
of rewritten code) and three page tables. At 6 to 7 µs each to make and free here, with two trips of 30 and 60 µs, that is about 230 µs: 12% of `sort`, and more of a smaller program.
We are at about 400. For `stat`, the one run of the filter is already 2 to 3% of Python's loop, since the kernel cannot cache a verdict that depends on the caller.

## Not built

| Design | Would gain | Why not |
|---|--:|---|
| Leave programs that start after the restore alone | All | Any of them can be handed an old inode number, or a restored process's id, and a filter cannot tell `git` from `sed`. |
| Have the kernel give the old numbers | All | No call sets an inode number or a ctime. |
| The lead opens and reads the shim itself, in one trip | 1% | An inherited filter of the job's own would judge those calls, and might kill it. |
| Process 1 passes a descriptor, and the shim is mapped from it | 3% | Every snapshot would then hold a file that process 1 shares, and a full table of descriptors needs today's way too. |
| A loader and a C library that are rewritten beforehand | Down to about 5% | The job would read other bytes from those files. It is the only way that we know to 10%. |

## One trip, and who keeps the core

A quiet VM then showed the pipeline 76 to 83% slower after a restore, where busy cores had shown 24%. **The changes below did not mend that: it was 76, 89 and 83% after them.**
All other figures here are from three cores of an EPYC VM at a load of 25 to 40, where the gap does not show.

### The microseconds of one `sort /dev/null`

From timelines of system calls, faults and switches. Tracing adds 1 to 2 µs an event. Outside, the fork, exec and exit take 1,100 to 1,400 µs, and a fresh job 2 to 5% more.

| After a restore | Two trips, µs | One |
|---|--:|--:|
| The first trap, until the lead runs. Two thirds is `/proc`. | 73 | The same |
| The shim's seven pages | 42 | 35 to 55 |
| Dropping the lead, and mapping the table | 35 | 30 |
| Rewriting the loader; the C library | 56; 72 | The same |
| In a profile: freeing those pages, and the entries in `/proc` | About 40 | The same |
| The filter, and the shim at some 70 calls | About 30 | The same |

That is about 350 µs, with no part over a fifth. A profile also had the program's own faults and `exec` a tenth to a fifth slower, probably from colder caches.

### Changes

The loader's lead now reads the shim from a file, by the very call that was trapped, so a filter of the job's own has already allowed it. The timelines showed a second fault.
**The caller that process 1 wakes can take the core from it,** nice 19 or not. Process 1 then stood runnable for that program's whole life, 1.5 ms, with the pipeline's other programs queued behind it.

| The pipeline over the run outside: medians of 21 turns | |
|---|--:|
| A fresh job | +1.5% |
| Restored: two trips | +25% |
| **One trip; the shim yields once; process 1 moves to a queued caller's core** | +22% |
| That without the yield | +36% |
| That without the move | +30% |

Two earlier runs gave +27 and +23% before, and +25 and +19% after. `sort` alone went from +27, +30 and +32% to +23, +26 and +33%. With every core taken by another job, old and new were alike.
Of 155 snapshots of such pipelines, nine caught a lead with that file open, and all went on rightly.

### What gained nothing

- **Mapping a listed library writable at first,** with no probes. It saved an `mprotect`, and the profile's total did not move.
- **Reading every caller's core,** and not only a queued one's. We suspected that a kernel with `DELAY_DEQUEUE` wakes process 1 where it last ran. But 184 of 184 wakings were on the caller's core, and the read costs 10 to 20 µs.
- **A thread for each core** was not built. The kernel wakes every waiting listener for each call, and all on one core.
- **Mapping the shim from its file** would save about 25 µs, and was not built. A rehearsal runs the shim, and has no files' contents.

### What stands in the way

- **The quiet VM's 80% was not traced then:** see [below](#where-the-scheduler-put-them). Three designs of the trip have lost the same there, and it is what the three programs would lose if they ran in turn. So the cause is probably where the scheduler puts them.
  That VM's kernel has a setting for packing tasks onto cores. One suspect is that process 1 runs at nice 0 beside a job at 19: a new task's first estimate of its use is its share of the group's weight, so it may look small enough to pack.
  With the listener at nice 19, nothing changed on the busy VM. On a quiet one, `drills.bench.slowdown --only pipeline --only brief`, with and without `--same-priority`, would tell.
- **10% is out of this design's reach in CPU time.** It takes a loader and a C library that are rewritten beforehand, which we put at 55 µs. A 32-bit or a traced program would then read other bytes from those files.
- **`stat`:** in Python's loop the filter takes 2.2 points more than in a fresh job, and the shim 3.2. The first cannot go.

## Where the scheduler put them

`experiments.placing_programs` traces the scheduler, and times variants of the trip. It ran on quiet EPYC VMs, whose Linux 6.18 has that setting for packing. We left it as it was, so a stock kernel may place programs otherwise.

| One turn of the pipeline on four cores, µs | Elapsed | `sed`, `sort` and `wc`: on a core | Waiting for one | Process 1: on a core; waiting |
|---|--:|--:|--:|--:|
| Outside | 2,060 | 3,820 | 220 | |
| A fresh job | 1,940 | 3,680 | 340 | |
| Restored | 3,680 | 5,280 | 1,440 | 395; 423 |
| Restored, with no waking on one core | 2,640 | 4,060 | 1,070 | 260; 134 |

These are single traces of 300 turns, and the VM's speed may have differed by a third between them. **The suspicion was right.** In the turn that we read, the three programs ran in turn on one core, beside idle ones. An answer woke its caller on process 1's core.
Process 1 was to move to the caller's first, but only if that call had been waiting when it looked. But the last caller had pushed it off its core, and the next call probably came just after its look. Idle cores did not take the programs over.

Whole runs of a second each ranged from 0 to 108% for one variant, and told nothing. So the sandboxes now stay up, and take 60 shuffled turns of 15 pipelines. Cells are medians, in % over the run outside, with quartiles about 5 to 12 points to each side.

| The trip | 32 idle cores | 8 | 4 | 4, of which 3 are busy | `sort` alone: 4 idle | 3 of 4 busy |
|---|--:|--:|--:|--:|--:|--:|
| None: a fresh job | 3 | 3 | 8 | 6 | 1 | 0 |
| Before: both wake on one core, and process 1 moves to a queued caller's | 46 | 50 | 53 | 21 | 28 | 24 |
| That, with the job at nice 0 | 43 | 44 | 54 | 21 | 29 | |
| It moves to every caller's core | 35 | 35 | 45 | 30 | 31 | |
| It reads the caller's core, and wakes it on its own only if they are the same | 30 | 39 | 47 | 22 | 30 | |
| Neither wakes on one core, as before Linux 6.6 | 31 | 41 | 47 | 21 | 30 | 24 |
| That, with no yield, and a slice of 0.1 ms for process 1 | 31 | 38 | 47 | 30 | 25 | |
| **The caller wakes process 1 on its core, and the scheduler places the caller** | 30 | 36 | 50 | 25 | 25 | 24 |
| That, with no yield | 30 | 37 | 47 | 28 | 29 | |

The last design but one was chosen. It gains 14 to 16 points where cores are plenty, is within the noise elsewhere, and deletes the moving, which is kept in `experiments/joining_callers.patch`. Unlike the plain wake-ups, it gives process 1 a core at once when all others are busy.
**A wrong guess:** the job's nice 19 has nothing to do with it.

On a pool with four cores, `drills.bench.real_programs slowdown` then gave **71, 64 and 66%,** beside 0.5.1's 83, 73 and 88. The design before gave 76 to 89, on another day.

### What stands in the way now

- **A start costs 0.24 to 0.33 ms, which is 24 to 28% of `sort /dev/null`.** No placing changes that. [The floor](#the-floor) of this design is 12%, and 10% needs a loader that is rewritten beforehand.
- **With few cores, the rest is waiting.** On four, the shell, three programs and process 1 want five, and a caller's core is often taken while it sleeps. The loss is 30% with 32 cores, 36 with eight and 50 with four.
- **A pool's job loses 13 to 18% before any restore,** and 0.5.1's as much, where a bare sandbox loses 3 to 8. The same gap is in the figure after a restore. It is not the job's 34 variables, which cost nothing outside, and no agent stood out in a profile. We did not trace it further.
- **`stat`:** in 150 turns, a fresh job lost 7.6% and a restored one 13.1, Python's start included. The difference is the 5.4 points that the profile gave to the filter and the shim. A filter that must see the caller's address cannot be cached, so 3% is out of this design's reach.

## The idle agent

It had grown from 81 MiB to 98. **The memory of its test job stayed for ever:** it lay in a cycle when `gc.freeze` was called. And the libraries that the test had loaded counted as always in use.

| `drills.bench.waits idle`, fresh | MiB | Private |
|---|--:|--:|
| Before | 98 | 71 |
| Collecting before the freeze | 72 | 44 |
| The test's libraries leave memory, and the others' pages are unmapped once | 54 | 44 |

After running and holding jobs it has 59.9, of which 50 are private. About 10 MiB of the last step stay in the page cache, so that a reclaim waits for no disk.
Of the 44, Python with `aiohttp` takes 20, the rest of our imports 16, and numpy 6. [An empty job](sandbox-start.md#where-131-ms-go) was not changed.
