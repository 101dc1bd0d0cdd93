# What it costs to watch over a job

An agent looked at each job four times a second, which took about 1% of a core. On a host with no core to spare, that is the job's lost time.
We took the looks themselves for the cost. But on a busy VM each runs with cold caches: a hop to a thread and back took 1.0 ms of CPU, the memory sample 0.5 ms and
a walk of an empty directory 0.5 ms. So the cure was fewer wakeups, and not cheaper ones.

| `python -m drills.bench.watching` | No jobs | One job | 20 jobs | For each of the 20 |
|---|--:|--:|--:|--:|
| Limits sampled at an eighth of the job's age, up to 5 s; the host's disk still at 20 Hz, and 4 Hz for each job | 0.09% | 1.18% | 6.34% | 0.31% |
| The host's disk sampled by how much is free | 0.10% | 0.34% | 1.70% | 0.08% |
| Limits up to 10 s apart, and quiet output up to 5 s | 0.06% | 0.20% | 0.75% | 0.03% |

Shares of a core, for a whole agent with jobs that sleep. One real run each, on a shared 32-core VM at load averages of 22 to 40. The first job costs more than the
rest, since its host also beats once a second instead of once in four, and starts to sample its disk. A desktop that watches for its owner pays for that besides.

A long gap has a catch. Without a cgroup, a job far over its limit could exhaust the host between two looks. That counts as a loss, so it would be restored and do it
again for ever. The gap is therefore never longer than the job would need to fill the host's free memory, at 2 GB a second for each core, nor shorter than the old 0.25 s.
Nothing that is believed waits for a look: the checks of the host are made again at each capture and at the end.
