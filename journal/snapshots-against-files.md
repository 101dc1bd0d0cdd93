# What a snapshot costs against files

**Question.** Snapshots are the default. Should a program that can save itself choose `files`?

**Method.** `python -m drills.bench.snapshots`. One Python program keeps its state in memory. Under `files` it writes all of it when a checkpoint is due.
[The manual](figures-before-0.5.0.md#snapshots-against-files) has the figures for a quiet machine, before any tuning.

| A snapshot, against files | 30 MiB | 64 MiB | 2,000 MiB |
|---|--:|--:|--:|
| The job stands still, with its own saving | 1.0 times | 0.9 | 0.2 |
| A delta | 0.99 | 1.02 | 1.00 |
| A first copy | 1.27 | 1.12 | 1.00 |
| From a kill to running again | 1.1 | 1.5 | 2.0 |

**Answer.** Not for speed. Above some tens of megabytes, writing the state costs a job more than a snapshot does. Files win where the state is far smaller than the memory, and on restores of large jobs.
A program that keeps its state in a mapped file has no writing to do, and so pays only the pause of files, which is a quarter to a half.

The goals were pauses of 0.05 s and 0.25 s for the first and last, and both are missed by a sixth. That of 0.6 s to run a job of 64 MiB again is met.
A restore reads and verifies the memory twice, once for fingerprints and once to fill the processes. That is the likely cause of its doubling, and was not profiled.

## Shortening the pause

By a profile of the sandbox alone, without the capture's reading. Each is the least of 8 or 40 saves, on a busy machine:

| Part | Before | After | Change |
|---|--:|--:|---|
| Finding the pages of 2,000 MiB | 85 ms | 18 ms | CRIU reads `smaps` anyway, which counts each mapping's own pages. One with under 1 hole in 256 is now read whole, with no walk of `pagemap`. |
| The engine, for 30 MiB | 19 ms | 16 ms | To list no TCP sockets, the kernel searched the whole host's table, twice. It is no longer asked. |

What is left of the engine for 2,000 MiB is `smaps`, at 65 ms. Only that file has a mapping's flags, and it visits every page to print them. Reading it before the freeze could miss an `madvise`.

**A wrong turn.** Skipping the request for sockets altogether failed every job with an unconnected one, since CRIU notes which kinds it has asked for.

On an idle machine, in three alternate runs, the pause for 30 MiB went from 59, 55 and 59 ms to 52, 50 and 44. That for 2,000 MiB went from 285 and 303 ms, with one run cut off, to 253, 211 and 193. The new code
also had the first changes to the capture's reading.

## With no idle core

The same at a load of 166 on 32 cores, over nine saves each. Medians and ranges, in seconds:

| State | A snapshot's pause | Files: the pause | Its own saving |
|---|---|---|---|
| 30 MiB | 0.25 (0.09 to 0.55) | 0.035 (0.025 to 0.13) | 0.16 (0.03 to 0.67) |
| 64 MiB | 0.78 (0.43 to 2.2) | 0.050 (0.023 to 0.078) | 0.15 (0.10 to 1.0) |

Part of a dump runs inside the job, at its low priority, and each step there must wait for a core. We suspect that, and have not tested it.

## In the drills

Twins of three drills run [jobs with no checkpoint code](../drills/jobs/unchanged.py). Seed 1, one run each, on a machine that other work kept full. So the times say little. Every answer was right.

| Twin of | Jobs | Restores; from a snapshot | Lost time | No idle CPU for | The history checker |
|---|--:|--:|--:|--:|---|
| The storm | 160 | 10; 10 | 9.6% | 269 s of 333 | [An uplink](uplinks.md#room-for-messages) at 105%. All else held. |
| The power-off | 386 | 103; 20 | 16.5% | 41 s of 302 | That uplink at 111%. All else held. |
| The stampede | 206 | 200; 91 | 41.6% | 437 s of 695 | All held. |

In the last two, most jobs had no first save when their lab went off. Python's own heap and files add about 8 MB to a first copy, which is over half of these jobs' scaled state of 15 MB.
