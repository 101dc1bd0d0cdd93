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

## The second round

Timing each task and thread of an agent with one sleeping job showed that the job's own looks were now the small part. In ms of CPU a second, at loads of 40 to 60:

| Part | Before | Change |
|---|--:|---|
| Collecting garbage, 5 ms every 10 s | 0.62 | Only once the agent's memory has moved, or after a minute. Going by CPU used failed: heartbeats alone passed the threshold. |
| Sampling the disk, twice a second with 55 GB free | 0.60 | A bare `statvfs` while the free space is steady. The rate is the same. |
| Measuring the disk for the offer | 0.10 | It was once a second on a disk with less free than is lent. Now it backs off to 4 s there, and to 10 s elsewhere. |
| Counting writes | 0.13 | Every 30 s, if there is no limit |
| The job's limits | 0.17 | Without cgroups a small host looked every 2 s. Such a look now reads one line, unless memory has been taken. |
| The heartbeat and its answer, without the event loop's share | 0.52 | None. A host with a job beats four times as often. |

| `python -m drills.bench.watching --seconds 60` | No jobs | One job | More for it | More for each of 20 |
|---|--:|--:|--:|--:|
| Before | 0.091% | 0.298% | 0.207% | 0.051% |
| With the trigger by CPU | 0.073% | 0.254% | 0.181% | 0.042% |
| Now | 0.041% | 0.155% | 0.114% | 0.032% |

One run each. Another gave 0.099% more for a lone job, and one on a quiet VM of 8 cores 0.146%, both with 0.030% for each of 20. So a lone job still misses 0.1%, and half of what it costs is the heartbeat. Process 1 and the job's four threads in the agent do not wake at all.
An agent with 60 jobs that each print and offer every second, and are saved every minute, took 10% of a core.

A desktop also watches for its owner, and ran `loginctl` twice a second. It now does so only while a person has a session, or when the sessions have changed. That was not
timed on a real desktop, and a locked screen still pays it.
