# What 0.6.0 added and deleted

`git diff --numstat -M25%` of `src/` from 0.5.1, with each file given to one feature by its path. So a feature's changes to shared files stand under those, and a moved file counts only its changed lines.

| Feature | Added | Deleted |
|---|--:|--:|
| Snakemake | 1,176 | 320 |
| `Executor` | 1,863 | 976 |
| Environment files, and the client on other systems | 1,212 | 17 |
| Data at addresses, and datasets | 1,061 | 156 |
| Seeing into jobs, and the web page | 1,780 | 78 |
| Steering and messages | 973 | 16 |
| Signing in, waking, host images and desktops | 1,949 | 120 |
| Backups and restores | 1,275 | 388 |
| Capture, packs and the copy store | 2,709 | 990 |
| Snapshots' engine and driver | 3,992 | 1,476 |
| The sandbox, `"exit"` and VMs, where safe points were | 1,632 | 2,258 |
| The host's core: reclaims, parking, trials, sharing | 3,331 | 1,271 |
| The controller: copies, trials, sharing, placement | 3,363 | 1,244 |
| Other changes to brokers | 2,713 | 769 |
| Commands, client and messages | 2,575 | 498 |
| **All** | **31,604** | **10,577** |

**The source grew by about a fifth.** The review had hoped that two redesigns would shrink it, and neither did: [the plan of copies](plan-of-copies.md#lines) and [the instance](splitting-the-instance.md) kept every rule, and gained names for them. Only safe points gave back more than they took.

## What each deletion cost users

| Deleted | Cost |
|---|---|
| [Jobs' safe points](deleting-safe-points.md#what-users-lose) | Small saves, and saves where a snapshot is declined. `"exit"` gives both back, for a new start at each save. |
| [Reading scripts to guess at monitors](all-processes-end.md) | A forgotten monitor fails its job after an hour, unless it has `leftovers = "kill"`. |
| [The `Executor`'s mending](executor-compares.md) | Some calls that worked now fail and name a variable, and a call that needs a fork of its own is slower. |
| [Snakemake's imitated paths](snakemake.md) | A rule that uses a file which it did not declare fails. |
| Speaking to nodes older than 0.5.1 | An older pool is upgraded in two steps, or stopped for it. |

## Compiled BPF and libseccomp: counted, and not built

Each was to be used only if it left less code. These are counts and estimates, from reading.

| | Would go | Would come |
|---|---|---|
| The tracing programs, from C | The assembler, about 55 lines, and about 170 of programs | About 130 lines of C, and 50 to load an object and patch in its tables and constants. The build would need clang, and a host without the engine would lose its watch on signals. |
| The filters, by libseccomp | About 45 lines that make steps | A binding of about 30 lines, and the same rules. Loading it and making a filter of 40 calls took 0.5 ms. Process 1 would need the library inside every container's sandbox, or filters made beforehand for each combination of watchers. |

So the first might save 45 lines for a new compiler, and the second nothing. The C would read better than the assembler, which is the reason to look again if those programs grow.
