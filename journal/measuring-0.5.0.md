# Measuring 0.5.0

**The problem.** Lost time of unchanged jobs had not been measured on one machine, and [the target pool's day](full-pool.md) lacked its dearest hours and charged too little CPU. The results are below, and in [the manual](../docs/performance.md) where they have not been measured again. No policy was changed. The simulated misses were [traced later](causes-of-the-misses.md), which overturned two guesses below.

| Figures | Commit | Where they are explained |
|---|---|---|
| CPU, and the simulated days | ad4f1e69's costs, on the product of about c52518b4 | Here. They precede the fix of [2930](bugs/2930-neighbour-drops-its-base-at-each-save.md), whose gain was not measured. |
| Lost time at 330 GB, small pauses, slowdowns | 84dceba7, b9668f1b | Here |
| Lost time at 80 GB, waits, large pauses, an empty job, 64,000 jobs | bb86206a | [Below](#the-rows-that-were-left) |
| Separate machines; 20,000 jobs | f3796da0; 59c8ae9d | [real-full-hosts](real-full-hosts.md) |
| 36 programs | 010dcfb6, 13289b3c | [unchanged-programs](unchanged-programs.md) |
| Failures behind NAT | c9634bdc, 203f7c45 | [relays](relays.md) |
| Large pools | 46b7c6ce | [cost-of-the-servers](cost-of-the-servers.md) |

## Real runs

**The first pair was void.** All six rows of 0.4.0 took 75 GB of a disk of 79, where we had guessed 62. It overran its time, and what it left filled the disk under the new version.
So the three pools of one large job now keep their hosts' folders on a tmpfs. That hides the disk from holders, which run no job there. The window was cut from 15 minutes to 9, and the warm-up from 240 s to 90.

**The drill left a pause out.** It measured from the first report of progress after one capture to the last before another, so n cycles could hold n - 1 pauses. A heavy job with one cycle lost 0.00%, although `status` gave 0.55 s for each capture.
Cycles are now cut 10 s before their captures. The run at 84dceba7 has that fault, and so had the runs on separate machines, for the four jobs with a whole cycle.

| `mix`, in the order run | Expected lost, % | Its jobs' range | Agents, % of a core | Restores that did not end in time |
|---|--:|--:|--:|--:|
| 84dceba7 | 3.92 | 1.7 to 6.0 | 5.9 to 9.2 | 2, in 70 s |
| e6ae0a1 | 4.19 | 3.0 to 5.5 | 5.3 to 8.1 | 1, in 55 s |
| b9668f1b, with steal | 6.82; 5.23 without it | 5.2 to 8.2 | 5.6 to 9.8 | 2, in 85 s |
| e6ae0a1 | 3.86 | 2.9 to 4.6 | 5.1 to 5.7 | 1 |
| b9668f1b | 3.26 | 1.9 to 4.6 | 4.2 to 5.6 | 2 |

The first ran on another VM, and 0.4.0 had no third turn. So **no gain over 0.4.0 is shown here,** beyond needing no checkpoint code. A hold now saves first, which probably explains the late restores.

**`mix` misses because of its start.** In the last run `status` still priced a capture at 7 to 18 s, and one job of eight had a whole cycle. The simulator agrees on that window's writes, 1,159 GB a day against 1,095, and on the agent, 4.3% against 4.8.
Over four hours it gives 214 GB, 1.9% of a core and 1.64% lost, which still misses 1.2: with no free core, every second of a save's CPU is a job's. The other rows rise with time, to 0.32, 0.45, 0.50, 0.52 and 0.66%, as their checkpoints grow older.

| CPU, by pair | 0.4.0 | 0.5.0 |
|---|---|---|
| 5 MiB changed, s | 2.62, 1.65, 1.41 | Output lost, 1.16, 1.29 |
| 150 MiB | 8.26, 6.25, 5.12 | Output lost, 2.63, 3.20 |
| 2,000 MiB | Not done in 170 s, three times | Not done, 13.6, 15.7 |
| An empty job, ms | 134, 104, 78 | 164, 107, 134 |
| Of that, the agent's children | 57, 43, 34 | 80, 53, 62 |
| An idle agent, % | | 0.54, 0.42, 0.45 |

In the first pair the VM's cores waited 111 and 80 s for their host's, and in the last run 20 s. Otherwise they waited under 1 s. The idle agent had taken 0.29 to 0.31% on another VM.
[The floors of a save](hashing-changed-pages.md#why-the-targets-are-missed) stand: two hops and three hashes already pass 2.5 s a GB. An empty job's extra is mostly in the agent's children: see [its profile](sandbox-start.md#against-040).

## The rows that were left

All are of bb86206a, on a VM of 32 cores. The six rows of lost time ran side by side on 27 of them, and the small benchmarks on the other five.

### Lost time at 80 GB

| Expected lost, % | 0.4.0, nine minutes | 0.5.0 at 330 GB, nine minutes | 0.4.0, seven | 0.5.0 at 80 GB, seven |
|---|---|---|---|---|
| `small-spare` | 0.25, 0.26 | 0.20, 1.67, 0.19 | 0.39, 0.32, 0.34 | 0.19, 0.19, 0.17 |
| `small-none` | 0.54, 0.59 | 0.40, 1.91, 0.48 | 0.57, 0.59, 0.57 | 1.35, 1.37, 1.48 |
| `small-none`, after the fix of [3110](bugs/3110-an-agent-polls-after-a-snapshot.md), in one minute | | | | 0.45, 0.88, 0.40 |
| `light` | 0.29, 0.39 | 0.32, 1.50, 0.39 | 0.33, 0.34, 0.37 | 0.42, 0.39, 0.41 |
| `medium` | 0.37, 0.43 | 0.27, 1.25, 0.49 | 0.26, 0.39, 0.44 | 0.44, 0.48, 0.46 |
| `heavy` | 0.47, 0.53 | 0.34, 0.82, 0.50 | 0.41, 0.52, 0.42 | 0.48, 0.47, 0.31 |
| `mix` | 4.2, 3.9 | 3.9, 6.8, 3.3 | 6.5, 4.2, 5.7 | 5.4, 2.7, 3.8 |

The second run at 330 GB had 1.3 to 1.6 points of steal. Of the short runs, the first of 0.5.0 and the last of 0.4.0 were on other VMs than the rest. 0.4.0 has no setting for its budget, which cost us a run.
All 39 restores of 0.5.0 were exact, within 130 s, the heavy ones of `mix` too.

- **`mix`** again measured its start: first saves took 37 to 150 s, most captures were priced at 6 to 25 s, and 4 jobs of 24 had a whole cycle. Its runs differ by more than the versions do.
- **`small-none`** lost what its agent used: 1.0 to 1.2% of the only core, against 0.3 under 0.4.0. With a core to spare the same job lost 0.19%, which is the floor.
  At ceb487aa it lost 1.43%, 1.54 with copies on a disk, and 1.34 at 330 GB. So neither the tmpfs nor the budget is the cause. It is [3110](bugs/3110-an-agent-polls-after-a-snapshot.md), which is also in these runs of `mix`.
- **Two tables of 0.4.0 were lost** to the drill. Its processes append lines to one file, and with `PYTHONUNBUFFERED` set, `print` writes the newline apart, so two lines ran together. Unset it.

### The others

**The pause of 2,000 MiB did not hang.** Its medians were 219 ms, and then 228, 273, 309, 243 and 245 while thirteen jobs were being restored on other cores. The worst was 341. Copies were on a tmpfs.
Alone on the machine, with copies on its disk, ceb487aa gave 207, 173 and 190, and at worst 229. Each run took 50 s.
The three runs that had timed out kept no logs. On three busy cores, one job's saves and restore took 100 s and were exact, and by default the benchmark runs six such jobs before it prints. So their limit was probably too short.

**A computing job is not measurably slower.** Five runs of 40 or 50 pairs gave -0.3, -1.0, -2.7, -1.6 and -1.0% before a restore, and -2.4, -1.3, -0.8, -1.1 and -2.8 after one.
Sixteen copies at once, with 30 pairs each, gave -2.8 to 5.3% and -3.8 to 8.7, with means of 1.9 and 2.1. A pair's quartiles are 8% either way, and the sandbox cannot speed Python up, so the method is good to about 2%.

**An idle agent takes 81 MiB, where 0.4.0 took 49.** That target had been met. Private memory went from 32 to 45 MiB, and after jobs from 42 to 47; the other 36 are pages of files, which were 17.
An agent now has numpy loaded before any job, which alone is 13 MiB, 7 of them private. On another machine it took 73 MiB, with the same private part. We did not account for the other pages. The floor is 0.4.0's 62 after jobs.

**The slowest of ten arrays takes 3.1 to 3.6 s,** in every run of both versions. In one more run of each it was the first, sent just after three new brokers had started. The others took at most 0.22 s.

**`owners reclaim` ran with three reclaims of each kind, not seven.** Its one job waits twice as long after each, in both versions, so fourteen did not end in 100 s.

### 400 agents for two hours

One run of `drills.bench.soak`, on two or three cores of a busy machine, with none of 0.4.0 beside it. All 3,654 jobs were right, with 18,266 saves and 203 restores, and no node logged an error. Its jobs save files, so it says nothing of snapshots.

| Heap, MiB, in the ten minutes to | 20 | 40 | 60 | 80 | 100 | 120 | Open files at 60; 120 |
|---|--:|--:|--:|--:|--:|--:|--:|
| An agent that was never restarted | 50.8 | 51.2 | 51.4 | 51.5 | 51.6 | 51.7 | 40.2; 40.4 |
| A controller | 75.6 | 76.8 | 77.1 | 77.5 | 77.9 | 78.6 | 421; 421 |
| The broker | 47.0 | 47.1 | 47.9 | 48.0 | 49.0 | 49.3 | 31; 31 |
| Its vault | 76.0 | 79.0 | 81.7 | 84.6 | 87.1 | 89.2 | 276; 268 |

**So "no growth" is not shown for the servers' memory.** Files, threads and folders were level.

- **The vault grows by 4.4 kB a job.** `Packs` keeps the index of a pack that was read, even after its job is removed. Alone, with eight records a pack, that took 4 kB a job, and stopped at 30 MiB after 8,000 jobs, which is its limit. The run ended before that.
- **The broker and the controllers grow by 1.4 and 1.8 MiB an hour.** We did not trace that. If it lasted, it would be a GB a month.
- Twice we listed the agents' open files. Those that were deleted all belonged to the latest jobs.

## The simulator's costs

They were fitted to [`drills.bench.hops`](figures-before-0.5.0.md#saves-and-drafts), before the runs above and not to them. In CPU seconds a GiB, the scan went from 0.095 to 0.125, copying from 0.3 to 0.55, each hash from 0.3 to 0.35,
each end of the wire from 0.5 to 0.9, writing from 0.1 to 0.45, and reading back from 0.12 to 0.18. A changed GiB then costs 6.7 s, and the real ones cost 7.0 and 8.1.

## The target pool

Seed 52817, from 6:00 for 24 hours, with each campus in one piece after five hours of warm-up. The floor is 1.44%, with full lab links and no wait for a slot.

| Points | Lost | Pauses | CPU | Redone | Restores | Slot | Before starting |
|---|--:|--:|--:|--:|--:|--:|--:|
| Tidepool | 1.70 | 0.07 | 0.18 | 0.96 | 0.10 | 0.20 | 0.15 |
| The server | 2.17 | 0.05 | 0.19 | 1.31 | 0.08 | 0.39 | 0.11 |

It is one day of one seed. The campus of one lab got no jobs, and neither the joined pool nor the policy of 0.4.0 was run. Joining had gained the server 0.19 points.

- **The campus of 270 was slow to start its largest jobs.** Only 24 of its hosts have the 16 GB that they ask for. Waiting to start is 2.3 of its 3.04 points, and 1.7 of the server's 2.78. A broker could have sent them elsewhere.
- **The campus of 1,000 has old drafts:** 749 s on average, against 318 on the campus of 500. It has the lab of 300 that stays open.
- **One of its hosts wrote 861 GB.** The budget is planned as a campus's mean, and nothing holds one host to 150. We did not trace which writes those were.
- **A campus's day varies by more than the gap to the server.** That of 500 lost 0.99% on seed 9101 and 1.80 now, and the server 1.45 and 1.49.

## The other rows

| Points | Hours | Lost | Pauses and CPU | Write-back | Redone | Restores | Slot | Floor |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `small-whole` | 20 | 15.67 | 0.58 | 5.78 | 8.71 | 0.20 | 0.29 | 0.87 |
| Its server | 21 | 2.76 | 0.82 | 0 | 0.43 | 1.21 | 0.25 | |
| `small-full` | 24 | 3.35 | 0.19 | 0 | 0.26 | 0.17 | 1.95 | 1.05, at full size |
| Its server | 24 | 2.36 | 0.15 | 0 | 0.17 | 0.21 | 1.77 | |
| `reference`, 500 hosts | 24 | 0.43 | 0.18 | 0 | 0.15 | 0.03 | 0 | 0.36 |
| `reboot`, likewise. The reboot counts under Slot. | 24 | 0.85 | 0.18 | 0 | 0.27 | 0.06 | 0.27 | 0.57 |
| Its server | 24 | 0.79 | 0.15 | 0 | 0.22 | 0.15 | 0.21 | |

**Whole lacks memory.** Four jobs with 3 GB of files do not fit in 12 GB, so a directory stays on the disk. Its write-back is 6,538 of a host's 6,778 GB a day, which the server is spared by assumption.
Peers refused 19,286 transfers as full, and the latest copy was 4,190 s old on average. The oldest save was 15 hours old. The floor assumes memory without end. Running three jobs on such a host is the likely cure, and is no small change.

**Full waits for slots.** A displaced job must wait for another to end: a median of 1,007 s after a class change, and 3,234 s after the closing. That alone passes the target, for the server too.
Tidepool also lost 0.73 points before jobs started, while they were next in line and a slot stood free. We did not trace why.

**Reboot** adds 0.42 points, of which its three minutes are 0.21. Redone work is 0.13: the median job lost 34 s, but the slowest had not made their last save, and lost 698 s at p99. Jobs ran again after a median of 230 s, and 529 at p99, against the server's 196.

**A lab of 300 that loses power** was not run again: its median of 324 s is of 7035a488. Its 1,600 jobs have 1.9 TB, and the campus's other 20 labs may take 6.25 GB/s in all.
If every job must be fetched, smallest first, the median's floor is 38 s and the last job's 300 s. So 20 s needs most jobs to resume where their drafts are. Drafts are instead saved to two disks first, over the same links. That cause was not isolated.

## The manual's tables for 0.5.0

### Unchanged programs

Real.

| Measure | Command | Result | Target |
|---|---|---|---|
| Programs with identical output after ten lost hosts | `drills.unchanged` | [34 of 36](unchanged-programs.md#with-nothing-trimmed). Java adds a notice, and one ended after nine. | All |
| A snapshot's median pause, for 30 MiB | `drills.bench.snapshots` | 48 to **52 ms** | 50 ms |
| A killed agent's job of 64 MiB, to running again | The same | 0.30 to 0.39 s | 0.6 s |
| Slowdown between saves, before a restore; after one: computing | `drills.bench.slowdown` | -2.7 to -0.3%; -2.8 to -0.8%. With 16 at once, **1.9%; 2.1%** | 1% |

A first snapshot pauses for longer: up to 17 s on a host with no memory to hold it, and 0.02 to 0.07 s for each GB in each forked worker that shares it. Before Linux 6.7 that is 0.1 s, at every snapshot.

### CPU

Real: three runs of each version, in turn. A save's CPU is the sum over its three hosts, for a job with 2,000 MiB of files.

| Cost | `drills.bench.` | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|---|
| A save with 5 MiB changed | `saves light` | 1.4 to 2.6 s | **1.2, 1.3 s** | 1 s |
| With 150 MiB | `saves scattered` | 5.1 to 8.3 s | **2.6, 3.2 s** | 1.5 s |
| Each GB, when all has changed | `saves heavy` | Timed out | **6.5, 7.5 s** | 2.5 s |
| An agent with two jobs, between saves, of a core | `idle_agent` | | **0.42 to 0.54%** | 0.3% |

The first of those runs left no figures for 0.5.0's saves.

### Waits and memory

Real: the medians of three runs of each version, in turn, with the slowest single case in brackets.

| Measure | `drills.bench.` | 0.4.0 | 0.5.0 | Target |
|---|---|---|---|---|
| Submit to running, s | `waits start` | 0.09 to 0.11 (1.5) | 0.07 to 0.11 (**0.63**) | 0.25 |
| An array of 100,000, s | `waits arrays` | 0.13 to 0.17 (3.6) | 0.14 to 0.18 (**3.3**) | 0.5 |
| `status`, with a million queued, s | The same | 0.12 to 0.18 (0.21) | 0.12 to 0.19 (0.20) | 0.25 |
| An owner has the CPU back, ms | `owners reclaim` | 24 to 32 (39) | 22 to 30 (32) | 100 |

The slow array is a new pool's first.
