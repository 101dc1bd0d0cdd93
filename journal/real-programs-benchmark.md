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
