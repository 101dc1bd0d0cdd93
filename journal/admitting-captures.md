# Pauses on a full host

## Snapshots take turns

**The problem.** An array's jobs start together, and so fall due together. Their captures share one interpreter, and each wants memory of its own, so the last ones spilled to the disk.

**Choice.** A snapshot waits *before* its job is stopped: for the one in hand, and for memory that another gives back once it is sent. It waits at most half of its interval, two seconds if it is wanted at once, and not at all before a time limit.
A turn lapses after five seconds, since one hung dump must not leave seven other jobs unsaved. Jobs that save themselves choose their own moment, and take no turns.

A lock around the capture itself would have been shorter. But the core has by then noted the capture's time, so the wait would have been missing from the job's running time.

`python -m drills.bench.full_host`, with eight jobs of 100 MiB. Three pairs of runs, side by side, at a load of 38 to 65 on 32 cores:

| | First pauses: median, s | Later ones: median | Later ones: worst | The agent's peak, MiB |
|---|--:|--:|--:|--:|
| All at once | 0.50; 0.50; 0.58 | 0.09; 0.19; 0.22 | 0.24; 0.64; 0.79 | 1,471; 1,420; 1,524 |
| In turn | 0.12; 0.16; 0.18 | 0.12; 0.16; 0.20 | 0.25; 0.37; 0.36 | 1,742; 1,888; 1,848 |

Later captures drift apart by themselves, so turns matter mostly when all are wanted at once. We expected less memory, and saw more. This host had it to spare, and we did not trace why.

## Why small snapshots paused for seconds

We guessed that full hosts would always suffer this, being always loaded. They do not: their load is other jobs, at the same priority as the engine. It takes an owner's work.

A pool and one job of 30 MiB were confined to two cores, beside two busy processes, on a kernel with autogroups and with no cgroups. Each row is one run of ten snapshots.

| The busy processes | At nice 19 | Median pause, s | Worst |
|---|---|--:|--:|
| None (twelve snapshots, on any core) | The job and the engine | 0.05 | 0.08 |
| At nice 19, like other jobs | The job and the engine | 0.085 | 0.18 |
| At nice 0, like an owner's | The job and the engine | 1.76 | 2.57 |
| | **Only the job** | **0.23** | 0.66 |
| | Neither | 0.15 | 0.32 |

The engine is in the session of the sandbox's process 1, which was lowered with the job's. It is now raised for each dump. It does not stay raised, since process 1 also answers the job's trapped calls, and would do that work at the owner's priority.

Linux lets ordinary users change only one session's priority every 0.1 s, so now and then a dump is not raised. An agent that runs as a service has cgroups, in which sessions do not count and all of it gives way to the owner. We did not measure that.

## Losing a full host

`python -m drills.bench.lost_host` loses a host with eight jobs and 15 of others' copies. The whole pool had three cores of a busy machine, and each row is one run. Every restored state was exact.

| | Restores: median; worst, s | Repairs: median; worst, s |
|---|--:|--:|
| Killed, with jobs of 40 MiB | 1.8; 2.8 | 4.1; 5.5 |
| Silent, with jobs of 100 MiB | 5.5; 7.0 | 9.9; 13.5 |

Restores went before repairs, as they should, and nothing was changed. The silent host misses the aim of 5 s, of which 3 are its silence. It was not run with cores to spare.
