# The main job, and the number that measures it

## The problem
A researcher submits a batch of 2 to 30 hour jobs to desktops that vanish without warning, and wants each job's
output back exactly once. With 5% of hosts leaving an hour, arithmetic says that 90% of 2 hour jobs and 22% of 30 hour
jobs finish on their first host. The published ad hoc cloud prototype finished 80 to 93% of its jobs in three runs, and
blamed the restore path and the upload of results, not missing copies. So finishing is the first goal, and time the second.

## Measures considered
| Measure | Why it is not the headline |
|---|---|
| Share of jobs that finish | It must be 100%, so it cannot rank two correct designs. |
| Time from a loss to running again | A design that never saves restarts instantly, and loses hours. |
| Checkpoint bytes, or the pause | Each is won by saving less often. |
| Goodput: kept job hours over lent slot hours | It is the administrator's number. It needs a backlog, and hides one job that waits all night. |
| **Lost time:** 1 - undisturbed run time / time from eligible to results readable | Chosen. |

Lost time has every cost in it: pauses, detection, waiting for a slot, fetching, redone work, stranding and the final
upload. It is measured from outside, an unfinished job counts as 100%, and the mean is weighted by job hours. It can still be
bought with bytes or with idle slots, so goodput, uplink bytes for each kept job hour and stranded restores stand beside it.
One broken promise voids a run.

## What the rival does
HTCondor 23.9.6, measured on 8 to 16 hosts with a 64 MiB self-checkpointing job that changes 3% between saves:

| | Default | Tuned |
|---|---|---|
| Pause for a checkpoint, on loopback / at 100 Mbit/s | 0.2 s / 5.4 s | The same |
| Bytes for a 2.0 MB change | 67.6 MB | The same |
| Killed host to running again | Still "running" at 900 s; 2,400 s by its settings | 27 s |
| Jobs interrupted when the manager pauses for 40 s | 0 of 3 | 3 of 3 |
| A corrupted checkpoint is started | 3 of 3 | 3 of 3 |

Tuning trades one wait for another, because one lease decides both how soon a loss is noticed and how long the servers
may be away. That is the reason why no safety rule here depends on a clock.

## What a model promised
A coarse fluid model of one day on 4,000 hosts, made before any code (a model, not a measurement):

| Policy | Lost time |
|---|---|
| All memory every 15 minutes, to two peers anywhere | 36 to 39% |
| The same, with peers on the campus | 4.1 to 4.6% |
| With deltas | 1.5 to 1.6% |
| With an interval for each job, fast detection and placement by link load | 0.8 to 1.2% |
| Unlimited links, with a pause of 0.4 s / 0.05 s | 0.45% / 0.18% |

The target was set at 0.6%. **A wrong guess:** we expected the campus uplinks to be the bottleneck. They are only until
copies stay on campus. After that the model fell to 0.5% only with tenfold links, so lab and host links bind next.

## 0.6.0 against 69d578e and 7b7da0f5
69d578e is [the baseline](baseline.md), and 7b7da0f5 is 0.5.1. The baseline protects only programs that offer safe points, so an unchanged job there starts over, which [lost 55%](lost-time.md) on the simulated reference pool.

### The same drill on all three
Real: `drills/scenarios/baseline.toml` with a fifth of its hosts and jobs, so 12 and 6, and one host in the second pause. Links were capped. The three pools ran side by side on two cores of a busy machine.
The baseline was driven by its own runner, and its jobs saved themselves. The others' jobs were unchanged: `python -m drills.run FILE --seed SEED --snapshots --tidepool COMMAND`.

| Seeds 4117, 90731, 55208 | 69d578e | 0.5.1 | 0.6.0 |
|---|---|---|---|
| **Lost time, %** | 22.1, 24.1, 21.1 | 16.7, 14.4, 17.8 | 12.8, 8.8, 12.8 |
| The median job | 17.4, 19.1, 23.1 | 6.4, 8.8, 7.7 | 3.4, 5.4, 6.3 |
| The worst | 42.8, 42.4, 25.3 | 48.4, 28.9, 41.3 | 44.8, 16.9, 27.5 |
| Goodput, with half the slots wanted, % | 40.2, 40.9, 41.4 | 38.8, 42.3, 39.6 | 39.5, 46.5, 41.3 |
| GB across uplinks for each kept job hour | 0.5, 1.1, 1.3 | 1.3, 1.7, 1.5 | 1.4, 1.2, 1.1 |
| Saves | 60, 58, 58 | 21, 18, 23 | 16, 15, 14 |
| Restores | 5, 2, 2 | 4, 2, 3 | 4, 2, 3 |

Every answer was right, and no restore was stranded. 0.6.0 was 7cad30ea for the first seed, whose run shared its cores with another benchmark for two minutes, and fb30fa7b after that.

- **These figures rank the versions roughly, and no more.** Six jobs of four minutes meet 40 times the reference pool's churn, so one job that is hit twice sets the mean. A seed fixes the faults, but not which jobs they hit.
- The later versions save a third as often. A job that is lost then repeats more, as in the first seed's worst, which had not been saved for two minutes.
- The baseline lost 4.25% [at full size on 32 cores](baseline.md). Its jobs run at idle priority, so the shared cores probably cost it more than the others.

### Jobs of real size
Real, from the entries that are linked. The baseline has no figures here. The nearest is 0.3.0, whose jobs of 2,000 MiB on every core [lost 30 to 49%](computing-jobs.md#030-reproduced) on separate machines, and saved themselves.

| | 0.5.1 | 0.6.0 | Target |
|---|--:|--:|--:|
| [Expected lost time of 2,000 MiB on every core, %](computing-jobs.md#three-hosts-of-two-cores-051-beside-060) | 2.0, 2.6 | **1.5 to 1.7** | 1 |
| [That on separate machines,](real-full-hosts.md#the-answer-for-060-38-by-default-of-which-networking-is-a-quarter) by default; with 330 GB of writes a day | Not run. 0.5.0 had 5.0 and 7.1 with 330. | **3.8; 5.7 to 8.4** | 2 |
| [CPU s for each GB changed](real-programs-benchmark.md#after-the-work-on-each-step) | 12 to 20 | 5.3 to **8.3** | 6 |
| A killed host to computing again, s | 2.9 to 7.8 | 1.1 to **2.7** | 1.5 |
| The pause of 64 forked workers, s | 20 to 24 | 0.9 to 1.3 | 1.5 |
| [Brief programs after a restore, % longer](full-speed.md#where-the-scheduler-put-them) | 73 to 88 | **64 to 71** | 10 |

So the gain over 0.5.1 is a third of the lost time on one machine, and is not shown on separate ones. [The manual](../docs/performance.md) has the simulated pools, where churn decides.
