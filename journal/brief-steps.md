# What a brief step of a workflow costs

A Snakemake workflow of 11 brief steps took 65 to 90 s on 0.5.1, and 5 s at home. The aim is 20 s. That workflow was not kept.
`python -m drills.bench.brief_steps` stands in for it: 20 MB, four samples, five levels, and a venv of 273 MB in 11,800 files. It takes 3.6 to 4.9 s at home.

All figures are real. Three brokers, three hosts of one slot and Snakemake shared three cores of a VM, whose load was 15 to 84. So the 11 jobs run in about six waves, and a wave of three is slower than one job.

## Where a step's time goes

One job by itself, on a host that has the software. These come from traces of single runs.

| s | Before | After | The least |
|---|---|---|---|
| Laying out its files at home | 0.05 | 0.05 | |
| Waiting until its inputs are half a second old | 0.5 | 0.5 | 0 |
| Upload, submission and placing | 0.2 | 0.2 | |
| The sandbox, placeholders and tripwires, until Python starts | 0.3 | 0.3 | 0.1 |
| Snakemake in the job, of which four fifths are imports | 1.0 to 1.7 | 1.0 to 1.7 | 0.9, as at home |
| Its wait to exit | 0.8 to 1 | 0 | 0 |
| Checking the tripwires | 0.1 | 0.1 | |
| Comparing the 700 opened files of software with the disk | 0.8 | 0.24 | 0.17 |
| Checking them against the index, and the folder's shape | 0.15 to 0.2 | 0.15 | |
| Until the plugin sees the end | 0.5 on average | 0.05 | 0 |
| Fetching, and removing the job | 0.05 to 0.2 | 0.05 to 0.2 | |

A run also pays 0.6 s to start, and 3 to 9 s to pack and send its software. A host that lacks it takes 6 to 10 s to fetch and unpack it.

## Each change by itself

| Change | Gain |
|---|---|
| Snakemake's scheduler starts a timer of 1 s at each step, and Python waited for it at the exit. In a job it is now a daemon. | A job ran for 1.8 and 2.3 s, against 3.1 and 3.1 |
| The plugin looks every 0.1 s while few jobs are young, and otherwise each second as before. Its first pause could also be Snakemake's default of 10 s, by a race. | An end was seen after 0.04 to 0.15 s, against 0.3 to 1.7. Shutting down took 0.13 s, against 1.05. |
| The eight readers of the disk take turns at all but the read, as they traded the GIL at each of some 25 calls for a file. | Outside a pool, 0.18 to 0.28 s against 0.58 to 0.70, and 0.23 to 0.36 s of CPU against 0.70 to 0.87. A slow disk was not tried. |

The quicker looks have a price. Asking about a job took 0.6 ms at home and about 8 ms in the pool, and the plugin now asks up to 20 times a second.

## The whole workflow

The versions took turns, twice, each on a new pool. CPU is the pool's and Snakemake's together.

| s | Load | First run | Later runs | Their CPU |
|---|---|---|---|---|
| Before | 15 to 43 | 58 | 45, 40 | 87, 75 |
| After | 43 to 84 | 55 | 42, 38 | 89, 81 |
| Before | 13 | 48 | 31, 32 | 48, 49 |
| After | 12 to 19 | 41 | 28, 32 | 58, 72 |

**The aim is missed, and the whole gained far less than its steps.** Three cores are busy for most of a run, so a wait that is removed was partly another job's turn.
The later runs also took more CPU after the changes. The next section traces that. A pool whose hosts and servers have cores of their own was not tried.

Wrong guesses: that the tripwires were dear, and that pausing the garbage collector would speed Snakemake's imports. Four pairs took 1.1 to 1.5 s with that, and 1.0 to 1.5 without.

## Where the CPU goes

Each row is a new pool on the same three cores, at a load of 39 to 72 and beside 640 to 890 processes. These are its two later runs, from each process's own counts.

| s | Clock | Snakemake at home | Brokers, vaults and etcd | Agents | Jobs | Idle cores | First run's clock |
|---|---|---|---|---|---|---|---|
| Without the first two changes above | 45, 39 | 9.2, 8.6 | 37, 31 | 12, 11 | 22, 21 | 57, 46 | 68 |
| With them | 47, 39 | 12.7, 12.8 | 48, 41 | 22, 12 | 25, 23 | 32, 28 | 63 |
| Also with the next two | 35, 37 | 8.1, 8.1 | 33, 34 | 11, 13 | 21, 25 | 32, 30 | 64 |
| That, with one broker | 37, 26 | 8.4, 7.6 | 5, 4 | 18, 11 | 28, 21 | 48, 34 | 54 |

- **Uploads now take turns at searching `/proc` for writers.** They traded the GIL at each call. That is the fall of 4.6 s at home, and so probably the rise there too, as ends that are seen sooner make more uploads overlap.
- **A host's download no longer [waits 80 ms for each part](vault-batches.md).** It did not shorten the first run, whose hosts spend 30 s of CPU more than in a later one, on the 11,800 files.

**Three brokers take nearly half of the CPU, and in step with the clock:** 0.8 of a core before the quicker looks, and 0.93 to 1.05 with them. Nearly half of that is etcd's. So the rise was 4 s at home and 5 to 9 in the servers, and any slow run is also a dear one.
The rest is within the noise: one fixed loop took 0.22 to 0.39 s of CPU before these runs.

**The servers are not why 20 s is missed.** With one broker, two fifths of the cores' time is idle. The five levels wait for each other at about 4 s each, and the first ends only after 7 s, as the software is packed and sent.
The 11 jobs take 21 s of CPU or more, the agents 11, and Snakemake at home 8. That is 13 s of three cores, if nothing ever waited.

## What stands in the way

- **Each run sends its software again.** The pool drops an upload with the last job that names it, and a workflow leaves no job. Offering it again at the end might keep it for an hour, but would charge the user's quota for something that no listing shows. Not built. In the quietest run it was 9.4 s of 29.
- **Each job imports Snakemake,** for 11 to 19 s of CPU in all. Running `shell` rules without it [was turned down](snakemake.md#what-a-job-gets). Leaving out its plugins would save up to 0.3 s, but a workflow's profile may name their options.
- **Fresh inputs rest for half a second,** in case something still writes them: 2 s over four levels. The plugin knows that those which it fetched are whole, but the upload has no way to be told, and it is a guard.
- **The drill's own servers.** Three idle brokers with etcd took 0.65 of a core there.
- **Three hosts on one machine.** Each one's reads make the others compare with the disk. Beside a test suite, the machine's mounts also [cost 8 instances in 44 jobs](bugs/9503-mounts-spoil-a-check.md), which ran again.
