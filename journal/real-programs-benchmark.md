# Measuring saves with real programs

The older benchmarks save noise, which neither packs nor differs as real memory does, and so hides half of a save's cost.
`python -m drills.bench.real_programs` saves an H2 database in Java, a transformer in PyTorch, minimap2 and a wave equation in numpy.

## Choices

- **It drives only the `tidepool` command,** with default settings but for the memory and disk that are asked for and lent. Costs are read from `/proc`, in namespaces of its own.
- **It counts changed pages itself,** by a checksum of each page just before each save. The product's own count would move with its design.
- **A small parent process in the job times the pause and the restore** by the clock, since `status` says "running" too early. Its pause was within 0.03 s of the pool's own figure, or 0.12 s with 400 processes.
- **Hosts are not given software or data beforehand,** so a wait for those counts in a restore.
- **The roofline** is reading all pages, packing the changed ones with zstd -1 (plain or by byte plane), and for each packed byte three hashes, four ciphers, two hops and two writes. A cheaper packer could beat it.
- A program's output must equal the start of a run outside. A shape checks every word of its memory and file.

## The start

Real, at 2bf41492, before any work on the save path. Three runs on an otherwise idle AMD EPYC of 32 cores, with up to eight cases at once on four cores each and one disk.
Cells are ranges over all runs, with two timed saves in a program's run and one in a shape's. The peers saved once a run.

| | Java | PyTorch | minimap2 | Stencil |
|---|--:|--:|--:|--:|
| Memory, GB; changed, % | 1.1; 37 to 42 | 1.36; 81 | 1.36; 1.4 | 1.56; 66 |
| **CPU s for each GB changed** | 12.4 to 14.3 | 11.7 to 13.3 | | 9.6 to 14.4 |
| Roofline | 2.6 to 3.7 | 4.5 to 4.6 | | 3.3 to 4.0 |
| CRIU with tar | 17.4 to 26.5 | 19.5 to 24.1 | | 23.7 to 34.6 |
| With borg | 11.3 to 20.9 | 13.0 to 13.3 | | 13.1 to 16.2 |
| With restic | 21.7 to 24.3 | 14.2 to 15.4 | | 15.9 to 17.0 |
| **CPU s of a save** | 5.0 to 6.4 | 13.0 to 14.6 | 1.6 to 2.1 | 9.9 to 14.7 |
| Roofline | 1.1 to 1.5 | 4.9 to 5.0 | 0.26 to 0.31 | 3.4 to 4.1 |
| The best peer | 6.3 to 11.7 | 13.9 to 14.6 | 3.2 to 6.7 | 13.4 to 16.7 |
| **A holder's writes, over what it receives** | 5.3 to 5.6 | 1.2 | 2.9 to 4.9 | 1.0 to 1.3 |
| **The agent's peak, over the job's memory** | 2.1 | 3.0 | 2.2 | 2.2 to 2.8 |
| **The pause, s** | 0.36 to 0.47 | 0.36 to 0.44 | 0.26 to 0.41 | 0.39 to 0.43 |
| Roofline | 0.04 to 0.06 | 0.06 to 0.07 | 0.05 to 0.06 | 0.06 to 0.07 |
| CRIU | 0.58 to 3.8 | 0.79 to 4.5 | 0.77 to 4.4 | 0.74 to 5.5 |
| **A killed host to computing, s** | 3.0 to 3.7 | None: see below | 2.8 | 2.5 to 3.1 |
| Roofline | 0.33 to 0.45 | | 0.56 to 0.58 | 0.28 to 0.83 |
| The best peer, with no loss to notice | 2.6 to 3.2 | 3.1 to 4.1 | 4.1 to 4.7 | 3.9 to 4.5 |

The peers' worst CPU figures and pauses are mostly the first run's. In the other two, CRIU paused for under 1 s.

| Shape | GB | Pause, s | Roofline | CPU s of a save | Agent's peak | Restore, s |
|---|--:|--:|--:|--:|--:|--:|
| Plain | 1.5 | 0.30 to 0.33 | 0.06 | 1.9 to 7.3 | 2.1 | 3.4 to 5.6 |
| Scattered, one page in four | 1.5 | 0.66 to 0.86 | 0.06 | 4.0 to 9.0 | 2.2 | 10.1 to 12.5 |
| 64 forked workers | 1.6 | 19.5 to 20.9 | 0.07 | 61 to 71 | 0.5 | 6.4 to 7.9 |
| 400 processes | 0.4 | 3.4 to 4.1 | 0.02 | 12 to 17 | 0.8 to 0.9 | 5.7 to 6.8 |
| With 6 GB of unchanged files | 2.0 | 0.56 to 0.69 | 0.09 | 5.1 to 5.5 | 5.5 | 8.5 to 8.9 |
| Large | 8.0 | 0.9 to 1.1 | 0.34 | 6.3 to 6.5 | 1.0 | 15 to 17 |

| Slowdown: each run's median of seven pairs | Before a restore | After |
|---|--:|--:|
| Calling `stat` | -3 to 5% | 11 to 18% |
| Starting brief programs | 38 to 40% | 110 to 124% |

Single pairs of `stat` ranged from -28 to 45%, so a target of 3% needs `drills.bench.slowdown` or a quiet machine.

## What failed

- **PyTorch's output differed from the run outside,** in both runs that got so far, so its restore has no figure. It differed from the first step, before any save. Its training text included `sitecustomize.py`, a link into `/etc`, and now leaves out links. With that, the first five steps match; a restore has not been compared since. Its first run gave no figure within 330 s, for a reason that was not found.
- **The unchanged file was not shown to be cold.** It is synced and dropped with `posix_fadvise` before each save, yet the runner read nothing from disk. We guessed that the agent's mapping kept the pages. That was half of it: the job's whole directory was in `/dev/shm`. That case now has a small `/dev/shm`, pages the agent's mapping out, and fails unless `fincore` finds the file cold. The table's row is of a file in memory.
- Ending a job with SIGTERM from outside made the pool restore it, as after a fault. The parent process now waits for a file.
- The pool's own first save comes at 20 s even after a requested one, so the timed saves wait for it.

## 0.5.1 beside 0.6.0

Real: 7b7da0f5 (old) and 64bc2a5f (new) took turns, three runs each with no warm-up, both driven by the new benchmark through `--tidepool`. The machine was an AMD EPYC VM of 32 cores
that ran nothing else. Eight cases ran at once, on four cores each and one disk, as with `--at-once 8`, and a script around it ended each run at 335 s. Ranges span all runs, with two timed saves a run, or one for the forked and cold shapes.
The peers ran once in each of the new version's runs. Rooflines are from those runs too. **Missed targets are bold.**

The VM's own host was busy in two runs: its CPUs waited 590 s in all in the old version's third, and 199 s in the new one's second, against 2 to 27 s in the others. Those runs stay in, and gave many of the worst figures.

| | Target | Java | PyTorch | minimap2 | Stencil |
|---|--:|--:|--:|--:|--:|
| Memory, GB; changed, % | | 1.1; 40 to 42 | 1.4; 80 | 1.36; 1.4 | 1.56; 66 |
| CPU s for each GB changed: old | | 11.1 to 17.7 | 11.2 to 13.3 | | 12.3 to 16.1 |
| New | 6 | **8.1 to 10.1** | **8.9 to 15.1** | | **7.9 to 10.7** |
| Roofline | | 2.5 to 3.7 | 4.1 to 5.4 | | 3.3 to 3.7 |
| CRIU with tar | | 14.2 to 17.2 | 15.7 to 21.2 | | 21.7 to 25.4 |
| With borg | | 9.9 to 14.4 | 10.5 to 12.2 | | 10.1 to 14.3 |
| With restic | | 15.9 to 31.1 | 13.2 to 19.0 | | 13.7 to 15.3 |
| New over the best peer, run by run | 0.5 | **0.69 to 0.86** | **0.87 to 1.12** | **0.51 to 0.62** | **0.72 to 0.83** |
| CPU s of a save: old | | 4.7 to 8.1 | 12.2 to 14.5 | 1.7 to 2.4 | 12.6 to 16.5 |
| New | 1, for minimap2 | 3.4 to 4.1 | 9.8 to 16.6 | **1.7 to 2.5** | 8.1 to 11.0 |
| Roofline | | 1.0 to 1.5 | 4.5 to 5.9 | 0.25 to 0.32 | 3.3 to 3.8 |
| The best peer | | 5.6 to 7.9 | 11.5 to 13.3 | 3.0 to 4.7 | 10.4 to 14.7 |
| A holder's writes, over what it receives: old | | 5.1 to 5.6 | 1.2 | 3.6 to 4.9 | 1.3 |
| New | 1.1 | 1.01 | 1.02 to 1.04 | 0.89 to 1.05 | 1.01 to 1.02 |
| The agent's peak, over the job's memory: old | | 2.0 to 2.1 | 3.0 | 2.2 | 2.8 |
| New | 1.1; 0.2 for minimap2 | **1.18 to 1.20** | **1.18 to 1.19** | **1.14** | **1.13** |
| The pause, s: old | | 0.34 to 0.62 | 0.35 to 0.47 | 0.28 to 0.42 | 0.36 to 1.37 |
| New | 0.25 | **0.28 to 0.37** | **0.31 to 0.46** | 0.18 to **0.34** | **0.26 to 0.40** |
| Roofline | | 0.04 to 0.05 | 0.05 to 0.06 | 0.05 to 0.06 | 0.06 |
| CRIU | | 0.63 to 0.94 | 0.69 to 0.88 | 0.66 to 1.7 | 0.59 to 0.84 |
| A killed host to computing, s: old | | 2.9 to 9.6 | None | 2.6 to 2.8 | 2.6 to 4.2 |
| New | 1.5 | 1.2 to **1.6** | **2.4, 5.1,** and none | 1.2 to **2.0** | 1.1 to 1.45 |
| Roofline | | 0.32 to 0.45 | 0.70 to 1.0 | 0.54 to 0.61 | 0.36 to 1.6 |
| The best peer, with no loss to notice | | 2.5 to 3.0 | 2.8 to 3.5 | 3.0 to 4.4 | 3.0 to 3.8 |

| Shape | Pause, s: old | New | Target | Roofline | Restore, s: old | New |
|---|--:|--:|--:|--:|--:|--:|
| Plain | 0.30 to 0.84 | 0.20 to **0.33** | 0.25 | 0.06 to 0.07 | 3.4 to 7.1 | 1.05 to 1.12 |
| Scattered | 7.0 to 13.1 | 0.37 to **0.53** | 0.5 | 0.06 to 0.07 | 7.0 to 17.0 | 1.26 to 1.46 |
| 64 forked workers | 20.4 to 27.6 | 1.3 to **2.3** | 1.5 | 0.05 to 0.07 | 6.3 to 7.1 | 3.6 to 4.4 |
| 400 processes | 3.6 to 11.4 | **2.5 to 3.1** | 1 | 0.02 | 5.0 to 9.2 | 3.9 to 6.4 |
| With 6 GB of cold files | 1.85 to 2.4 | 0.28 to **1.22** | 0.5 | 0.07 to 0.09 | 6.6 to 8.3 | 3.5 to 4.3 |

| Shape | CPU s of a save: old | New | Agent's peak: old | New |
|---|--:|--:|--:|--:|
| Plain | 1.7 to 7.8 | 1.2 to 1.7 | 2.1 | 1.11 |
| Scattered | 10.2 to 14.3 | 2.4 to 3.0 | 2.2 | 1.16 |
| 64 forked workers | 58 to 63 | 9.9 to 14.5 | 0.5 | 0.27 to 0.28 |
| 400 processes | 12.4 to 23.2 | 7.1 to 10.3 | 0.81 to 0.83 | 0.86 to 0.87 |
| With 6 GB of cold files | 5.7 to 7.9 | 5.0 to 10.3 | 7.1 | 7.1 |

| Slowdown, %: each run's median of seven pairs | Before a restore: old | New | After: old | New | Target |
|---|--:|--:|--:|--:|--:|
| Calling `stat` | -7 to 11 | **3.1 to 6.1** | -1 to 13 | **6 to 13** | 3 |
| Starting brief programs | 11 to 13 | **15 to 19** | 78 to 97 | **76 to 83** | 10 |

- **Every restore with a figure was checked, and was right.**
- **PyTorch's case ran out of time in all three old runs and in the first new one,** after its saves and before its restore had been checked. Where it stood was not recorded.
  The check reruns the program outside when the kept output is too short, which could explain it, but a restore that hangs has not been ruled out. The other two new runs took 255 and 212 s.
- **Brief programs lose far more here than the 24% in [the runs on busy cores](full-speed.md),** and hardly less than with 0.5.1. Here the job has its default priority and cores to spare. The cause was not traced.
  Single pairs of `stat` ranged from -29 to 52%, so its rows cannot tell the versions apart.
- **minimap2's save costs what it did,** and an agent still holds as much as its job where little changes.
- Both versions read all 6 GB of cold files at each save, [the new one after the pause](pause-by-shape.md). The agent's peak is its resident memory, which counts the files that it maps.
- The shape of 8 GB was not run. It was to start only with 45 GB of disk to spare.
- The old version's scattered shape paused ten times as long as in the first table, which was of another commit and an earlier benchmark. We did not look into why.

## After the work on each step

Real: 7b7da0f5 (old) and 8622fbc9 (new), by the same method, with two timed saves in every case. The outputs to compare with were made beforehand, so no case ran out of time.
The VM's CPUs waited 111, 22 and 55 s for their host in the old runs, and 54, 1 and 13 in the new. The first of each gave most of the worst figures. [The cost of a save](cost-of-a-save.md) has the causes.

| | Target | Java | PyTorch | minimap2 | Stencil |
|---|--:|--:|--:|--:|--:|
| CPU s for each GB changed: old | | 13.0 to 19.5 | 12.3 to 14.3 | | 13.7 to 15.0 |
| New | 6 | **6.4 to 8.3** | **6.2 to 8.0** | | 5.3 to 5.9 |
| Roofline | | 2.7 to 3.4 | 4.2 to 4.6 | | 3.4 to 4.2 |
| CRIU with borg, the best peer | | 10.9 to 14.3 | 11.5 to 12.0 | | 11.8 to 13.4 |
| New over the best peer, save by save | 0.5 | **0.57 to 0.66** | **0.54 to 0.69** | 0.34 to 0.44 | 0.44 to 0.46 |
| CPU s of a save: old | | 5.3 to 8.6 | 13.3 to 15.8 | 2.0 to 2.6 | 14.0 to 15.4 |
| New | 1, for minimap2 | 2.6 to 3.3 | 6.8 to 8.7 | **1.1 to 1.6** | 5.4 to 6.1 |
| A holder's writes, over what it receives | 1.1 | 1.01 to 1.05 | 1.02 to 1.05 | 0.91 to 1.04 | 1.02 to 1.04 |
| The agent's peak, over the job's memory | 1.1; 0.2 for minimap2 | **1.21 to 1.22** | **1.18 to 1.19** | **1.14** | **1.12 to 1.13** |
| That, after its first save | | 1.05 to 1.06 | 1.18 to 1.19 | 0.16 | 1.12 to 1.13 |
| The pause, s: old | | 0.38 to 0.49 | 0.40 to 0.50 | 0.34 to 0.43 | 0.39 to 0.45 |
| New | 0.25 | **0.26 to 0.38** | **0.35 to 0.53** | 0.13 to **0.26** | **0.27 to 0.35** |
| A killed host to computing, s: old | | 3.4 to 4.0 | 4.2 to 5.0 | 3.1 to 3.5 | 2.9 to 7.8 |
| New | 1.5 | 1.33, 1.38, **1.53** | **2.73,** 1.47, 1.36 | 1.40 | 1.09, 1.09, **2.65** |
| The best peer | | 2.9 to 3.7 | 2.9 to 4.3 | 3.3 to 4.5 | 3.7 to 4.3 |

| Shape | Pause, s: old | New | Target | Restore, s: old | New | CPU s of a save: old | New |
|---|--:|--:|--:|--:|--:|--:|--:|
| Plain | 0.27 to 0.53 | 0.12 to 0.15 | 0.25 | 3.9 to 8.1 | 0.91 to 1.17 | 1.7 to 7.8 | 0.82 to 1.04 |
| Scattered | 8.3 to 12.5 | 0.31 to 0.40 | 0.5 | 7.2 to 11.8 | 1.06 to 1.42 | 12.5 to 16.6 | 1.7 to 2.0 |
| 64 forked workers | 20 to 24 | 1.06 to **2.9** | 1.5 | 6.8 to 9.5 | 3.7 to 4.9 | 56 to 70 | 6.8 to 8.7 |
| 400 processes | 3.6 to 5.7 | **1.9 to 2.3** | 1 | 4.9 to 7.1 | 3.8 to 6.1 | 15 to 37 | 6.1 to 9.1 |
| With 6 GB of cold files | 2.0 to 3.1 | 0.19 to 0.43 | 0.5 | 7.8 to 8.8 | 3.7 to 4.3 | 5.8 to 8.2 | 5.0 to 5.8 |

| Each run | Old | New | Target |
|---|--:|--:|--:|
| Slowdown of `stat`, %: before a restore | 3.5, 9.0, -0.2 | 2.7, **3.1,** 2.9 | 3 |
| After | 14, 14, 25 | **12, 8.5, 3.9** | 3 |
| Of starting brief programs: before | 15, 17, 20 | 0.2, **13,** -3.6 | 10 |
| After | 95, 104, 63 | **76, 89, 83** | 10 |
| `drills.bench.empty_jobs --jobs 100`, ms | 133, 151, 156 | **143, 126, 136** | 80 |
| `drills.bench.waits idle`, MiB: fresh | 107 | **106** | 60 |
| After jobs | 109 to 112 | **114 to 115** | 60 |

- Every restore was checked, and was right.
- The idle agent ran beside the cases. Both versions had 25 MiB more than 0.5.0 was found to have, and we did not look into why.
- The shape of 8 GB was not run. It was to start only with 90 GB of disk to spare.

## Every row of the table

The shapes with many processes or scattered pages, and the slowdowns, were measured again with 4bb64690's product: three runs of two saves, on four cores each of a quiet VM. Only the slowdowns had 0.5.1 beside them.
The four programs were not run again, and their rows are 8622fbc9's, as above.

| Row | Roofline | 0.6.0 | Target | The cause of a miss |
|---|--:|--:|--:|---|
| CPU s for each GB changed | 2.7 to 4.6 | 5.3 to **8.3** | 6 | [Java's packing and fixed costs; PyTorch's bytes on the wire and the disk](cost-of-a-save.md#what-stands-in-the-way) |
| That, over the best peer's | About 0.3 | 0.44 to **0.69** | 0.5 | The same |
| CPU s of a save with 1% changed | 0.25 to 0.32 | **1.1 to 1.6** | 1 | [No peak:](cost-of-a-save.md#every-second) 0.26 in the sandbox, 0.3 in Python, 0.15 on each holder |
| A holder's writes, over what it receives | 1 | 0.91 to 1.05 | 1.1 | |
| An agent's peak, over its job's | The share that changes | **1.12 to 1.22** | 1.1 | The first pause holds the whole job, beside 130 MiB of the agent's own |
| Where little changes: first; later | 0.01 | **1.14**; 0.16 | 0.2 | The same |
| The pause, s: the four programs | 0.04 to 0.06 | 0.13 to **0.53** | 0.25 | Three of them change 40 to 80%, and [reading and holding that](cost-of-a-save.md#every-second) takes PyTorch 0.36 CPU s. Their pauses were not timed step by step. |
| Plain; scattered | 0.06 | 0.12 to 0.15; 0.31 to 0.37 | 0.25; 0.5 | |
| 64 forked workers | 0.05, and [0.4](pause-by-shape.md#step-by-step) with their page tables | 0.87 to 1.27 | 1.5 | |
| 400 processes | 0.02, and 0.45 with CRIU's work for each | **1.48 to 1.78** | 1 | [CRIU's pass, on one thread, is half](pause-by-shape.md#what-stands-in-the-way-of-400-processes) |
| With 6 GB of cold files | 0.08 | 0.19 to 0.43, and **they are read** afterwards | 0.5, reading none | [Nothing else tells rot from the job's writes](pause-by-shape.md#cold-files-must-still-be-read) |
| A killed host to computing, s: 1.4 GB | 0.3 to 1.6 | 1.1 to **2.7** | 1.5 | 9 of 12 met it. The two that took 2.7 s were not traced. |
| 8 GB | About 3, at minimap2's 0.4 a GB | 4.2 | 9 | |
| Slowdown of `stat` after a restore, % | 2 to 3, for the filter | **8.7, 5.9, 12.2** | 3 | [The filter and the shim](full-speed.md#what-stands-in-the-way-now) |
| Of brief programs | 12, for this design | **71, 64, 66** | 10 | [0.3 ms a start, and waits for a core](full-speed.md#where-the-scheduler-put-them) |
| An empty job, ms | 83, if process 1 were free | **126 to 143** | 80 | [Python's start, bubblewrap and the agent](sandbox-start.md#where-131-ms-go) |
| An idle agent, MiB | 20, for Python with `aiohttp` | 54; 60 after jobs | 60 | |

Before a restore, `stat` lost 1.4, 4.3 and 5.5%, and brief programs 13, 18 and 18. With 0.5.1 they lost -1.8, 2.6 and 5.0, and 15, 19 and 15; after one, 15, 13 and 12, and 83, 73 and 88.
A save of the workers now takes 3.5 to 4.0 CPU s, where it took 6.8 to 8.7. The first pauses were 1.7 to 3.1 s for them, 2.1 to 2.9 for 400 processes, and 0.53 to 0.75 for scattered pages. They were restored in 3.2 to 3.5, 3.3 to 3.5 and 1.0 to 1.1 s.

| From a tenth of 16 GB: one run of one save, on all cores of a quiet VM | 1.52 GB | 16.0 GB | Times, for 10.6 |
|---|--:|--:|--:|
| CPU s until it was first saved whole | 20 | 178 | 8.8 |
| The longest pause until then, s | 0.29 | 5.2 | **18** |
| A later save: CPU s; its pause | 0.79; 0.12 | 4.2; 0.70 | 5.4; 5.7 |
| The agent's peak, over the job's memory | 1.08 | 1.02 | |
| A killed host to computing again, s | 0.94 | 7.3 | 7.8 |

Both jobs found every word right. The first pause grew faster than the job here, and 6.4 times in [the earlier run](pause-by-shape.md#size). We did not trace the difference.
