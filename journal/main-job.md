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
