# One queue for restores, across thin uplinks

## The problem

*Full* lost 3.65% against a checkpoint server's 1.86, and a job displaced at 18:00 waited a median of 32 minutes. Waiting alone costs 1.05% from one queue for the pool,
and 1.8% from one for each campus. To be one queue, about 200 jobs must leave the largest campus within half an hour. Its uplink carries 133 copies an hour.

Unless it says otherwise, a figure is one simulated run of the whole pool from 16:00 to 20:00, on seed 1. Saves are rare and lab links fast in those runs, which makes
them three times as quick and leaves the queues alone. Those hours hold two class changes and the closing, so they lose far more than a day does.

## Designs

| Design | Waiting for a slot, points | Displaced at 18:00: median; p99 | Runs as |
|---|--:|--:|---|
| The checkpoint server | 2.19 | 32; 65 min | `--policy server_deltas` |
| Send a waiting job's copy ahead to another campus (*staging*) | 2.53 | 31; 76 | Now beside the exchange: [418](bugs/418-displaced-jobs-wait-for-their-copies.md) |
| Staging, and exchange | 2.13 | 29; 64 | |
| **Exchange, and restores that queue for an uplink with their slot booked** | **1.81** | **20; 53** | |

**Exchange** came from noticing that it does not matter *which* job crosses. Some running jobs already have a current replica elsewhere. When a slot comes free there, one of
them takes it, and the restore gets the slot that it leaves. No copy crosses an uplink. The mover redoes a median of 30 s, and its old holders become its replica,
so one first copy pays for any number of moves. Staging added nothing to it. It used the same uplink for copies that then waited on campuses with queues of their own.

At 3404d1b, 16 new jobs started in the first 45 minutes after the closing, and the median wait was 22 minutes. So the queue is very nearly one.
With saves and lab links as they really are, 39 started, and the median was 23.5 minutes. Both are seed 1, on which the design was chosen.
On a fresh seed, 41, at 2b5820e and with rare saves, 271 jobs were displaced and waited a median of 22 minutes, while 23 new jobs started in 45.
Before the last mends to replicas, seeds 2 to 4 displaced about 280 jobs and not 220, and had medians of 29 to 34 minutes.
The floor of 17 minutes assumes that the pool serves restores strictly in order. Here a campus serves its own first, and short jobs before long.

**What deleting staging cost.** Where the uplink is idle and no running job has a replica, a displaced job now waits longer. In the scripted pool of
`test_displaced_jobs_get_another_campus_s_slots_before_new_jobs`, two jobs of 48 MiB lose their lab, and later two slots come free on another campus. One run each:

| Running again, after the slots come free | 0.3.0 | With staging | Without | `experiments.policies staging`, since |
|---|---|---|---|---|
| They had waited 120 s | 28 s; a new job took the other slot | 4 s; 13 s | **33 s; 66 s** | 1 s; 4 s |
| They had waited 30 s | New jobs took both | 2 s; 38 s | **47 s; a new job took the other** | 49 s; a new job took the other |

That test's limit went from 15 s to 70 s with the deletion. The test was right, so its 15 s stays in it as a known failure.
Staging is still left out because the whole pool waited longer with it. But the last two designs of the first table differ in two things, on one seed.

**Not built.**

- *Slots held back for a closing or for churn.* A job that is next in line while a slot stands free is losing time too. So a held slot costs what a waiting restore does, and the sum cannot fall.
- *Stale copies of the closing lab's jobs, sent ahead.* That was tried and deleted. It can help only those jobs, and only at 18:00. The day's nine class changes cost several times as much.

## What was not the scheduler's

**Two points of those runs were the measurement's.** A slice fills its pool slowly. For a moment, the last 80 jobs submitted were next in line while a thin campus's slots stood free.
That made them eligible, fair share then let others overtake them, and they counted as waiting for hours. Only slots that are free after the warm-up now count.
The worst 1% of "2 to 4 h jobs" also counted the minutes-long rests of jobs with which a slice fills its backlog.

## The thin campus

Its 80 slots are 2% of the pool, and its uplink sends 13 first copies an hour. Simulated with one other campus, 350 hosts in all, from 9:00 to 15:00 after a start at 7:00:

| It takes a job | Lost time | Of that, idle slots | Redone after a class change, p99 |
|---|--:|--:|--:|
| While its saves stay under 5 minutes apart | 15.0% | 11.5 | 1.5 h |
| While under 20 minutes of bytes are queued | 13.8% | 9.6 | 1.4 h |
| For every free slot (`fill-thin-campus`) | 10.2% | 0.0 | 3.6 h |

Filling it at once loses least, but runs jobs for hours with nothing saved. We kept the promise that a campus takes only jobs that it can save, and dropped the limit on intervals:
it now takes one whenever the last first copy has gone. It then fills in about six hours. Its jobs still lose the most in the pool.

Restores had been filling it by mistake. Its uplink refused their copies, a refused transfer was on no link's books, and so 40 restores booked its slots in one second.

## Replicas

*Blackout* resumed 5% of its jobs, with uplinks 17% used. Three things kept first copies from arriving.

| Cause | Remedy |
|---|---|
| The next save outlived a first copy that took longer than the interval. Most do, so most jobs were never tried. | That one save is put off. |
| They had the lowest priority, and got nothing of a busy lab link. They took 160 s where the link allowed 27. | They go ahead of saves, capped at half the uplink. They now take 85 s. |
| Jobs were ranked by their first delta, after 20 s. | They are ranked by their latest. |

**The floor.** A light job's replica takes 230 kB/s, and 50 more for a first copy in each life. Half of the uplink of a campus of 1,000 hosts is 28 MB/s, which covers 100 of its 500 jobs.
Replicas' own hosts are away 8% of the time, which leaves 92. When that campus went off, **81 of 478** jobs ran again within 5 minutes, and none without replicas (seed 11).
Uplinks were 37% used. It takes over ten hours to get there, so a slice's uplinks are eight times as fast for its first 55 minutes.

**The price.** Six hours of the small pool lost 0.497 and 0.364% with replicas, and 0.455 and 0.350% without (seeds 21 and 22, where noise is about 0.02). Each host wrote 5 GB a day more.

## Real runs

`peak-exchange` has 13 hosts, and loses a lab whose large jobs need about 30 s of the uplink each. The two versions took turns on cores that simulations also used.

| Seeds 8311 to 8313 | 0.3.0 | Now |
|---|--:|--:|
| Lost time | 8.0, 11.8, 16.3% | 7.8, 7.7, 7.4% |
| Running again: median; worst | 17; 46, 19; 49, 28; 55 s | 32; 48, 17; 72, 22; 37 s |
| Jobs that moved to make room | | 2, 0, 1 |

Every answer was right. With six displaced jobs a run, the waits show no gain. The 72 s was probably a restore that kept its place in the uplink's queue while a slot came free at home.
Such a restore now changes over.

## What a second reader found

The exchange counted: no more jobs left than restores waited. But a count does not say that the slot will serve one of them. Each case below has a test that failed.

| Fault | Remedy |
|---|---|
| Two jobs left for two restores, of which only one could run on such a host. Jobs left hosts with too little disk for the restore's copy, again and again. A job left though the restore had just taken a far slot itself. New jobs got all those slots. | Each move is matched with one restore, by placement's own test, and is called off as soon as it has none. |
| A released or retried job passed for one that had lost its host. The fault simulation could not see it, as it had the exchange off wherever it forbids moves. | Only a job whose host ended its instance is served, and the simulation leaves the exchange on. A new controller cannot always tell, and then moves nobody for that job. |
| A new controller takes every save for fresh, so a job with 17 minutes unsaved was moved. | The exchange goes by the instance's own clock. |
| A move whose candidate never got ready kept the job from being saved, without end. | It is called off at the limit on work to redo. |
| A job that started again to move its directory into memory backed off from its own host for a second, and a new job took the slot. It then waited, or a healthy job was moved for it. | That restart is no failure. On `peak-exchange` (simulated, seeds 9161 to 9165) its median fell from 1.3-2.1 s to 0.4 s. |

The last was found by asking why the simulator showed ten moves for five displaced jobs. The changes to the exchange alone left four of those five runs as they were.
In the fifth, lost time fell from 5.80 to 5.71%, and the longest wait rose from 47 to 66 s.

## An uplink over its budget

Two of 108 runs passed a budget. One, at 112%, was the meter's: it entered a burst from the fast warm-up in the hour when that link was next used.
The other, at 104%, was real. A transfer slowed, and came back in the same moment to the rate that the target's campus had once allowed. Its controller took that campus to
know the rate already, and it had given the room away. A far campus now hears of every rise past what it was last asked for.
