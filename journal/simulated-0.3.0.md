# The simulated results of 0.3.0

That simulator gave CPU, disk time and programs' own saving away free, and its baselines had no trial starts. So these figures
do not compare with [today's](figures-before-0.5.0.md#results).

All simulated at commit a6f59f2 with seed 5904, on which no policy was chosen: one run of each. The reference pool has 4,000 hosts on six
campuses and 2,000 jobs of 3 GB, and each run begins empty. *Lost time* is 1 less a job's undisturbed run time over its time from
eligible to finished, weighted by job hours. Shorter runs count their crowded first hour more heavily, so compare within a column.

```sh
python -m drills.simulator drills/scenarios/reference.toml --seed 5904 --slices 3
python -m drills.simulator drills/scenarios/surprise-building.toml --seed 5904 --duration 9d --slices 4
python -m drills.simulator drills/scenarios/thin.toml --seed 5904 --no-drain --duration 48h  # surprise, reboot and full likewise
python -m drills.simulator drills/scenarios/reference.toml --seed 5904 --no-drain --policy server_deltas
```

| Lost time, % | Reference, a week | Three labs, 205 h | Surprise, 36 h | Thin, 48 h | Reboot, 36 h | Full, 24 h |
|---|--:|--:|--:|--:|--:|--:|
| **Tidepool** | **0.35** | **0.42** | **0.39** | **0.74** | **0.91** | 2.36 |
| A 10 Gbit/s server on each campus, with deltas | 0.55 | 0.70 | 0.51 | 0.82 | **0.91** | **1.96** |
| Classic on campus, tuned | 0.61 | 0.80 | 0.56 | 1.63 | 1.04 | 2.45 |
| That server, with whole copies | 1.44 | 1.62 | 1.32 | 2.45 | 2.43 | 4.00 |
| Classic, tuned | 19.1 | 20.7 | 17.9 | 18.3 | 32.0 | 28.9 |
| Restart from zero | 55.6 | 60.0 | 44.8 | 47.5 | 67.2 | 42.3 |

**The server with deltas wins on *Full*, and ties on *Reboot*.** The baselines are [tuned hard](baselines.md), with settings of their own on
*Thin* (`RETUNED` in `drills/simulator/baselines/plans.py`, given as `--tune`). They get Tidepool's short pause and quick sealing, and their inputs
take no link. Sending all memory every 15 minutes loses 2.63% of the reference week with peers on the campus, and 33.1% with peers anywhere.

*Three labs* is `surprise-building.toml`. It takes out 300 hosts as three labs of 100, because a lab of 300 runs only about 50 jobs. Its last two
slices were stopped early, so it covers hours 0 to 161 and 162 to 206, and its baselines 0 to 206. The runs of 24 to 48 h are the starts of longer ones.
**Whole weeks of those four variants were not measured at this commit.** Nor were two later changes: rescuing a large draft to a host that can run it,
and stopping transfers that are no longer booked.

![Lost time, its parts and link load over a day](day-0.3.0.svg)

| Tidepool | Reference | Three labs | Surprise | Thin | Reboot | Full |
|---|--:|--:|--:|--:|--:|--:|
| Lost by the worst 1% of jobs of 2-4 h, % | 2.4 | 3.4 | 2.2 | 12.3 | 5.5 | 40.8 |
| Of 4-12 h | 1.6 | 2.6 | 1.8 | 8.9 | 3.7 | 27.0 |
| Of 12-30 h | 1.2 | 1.8 | 1.4 | 4.3 | 1.9 | 15.4 |
| Balance: widest hourly gap of a campus of three labs or more, points | 12 | 31 | 11 | 12 | 10 | 3 |
| The single-lab campus, % busy | 0 | 0 | 0 | 0 | 0.2 | 94 |
| Stranded under steady churn | 0 of 16,788 | 0 of 20,433 | 0 of 3,533 | 0 of 4,720 | 1 of 3,477 | 1 of 4,326 |
| Stranded by class changes | 6 of 7,661 | 13 of 9,251 | 0 of 1,364 | 1 of 2,124 | 2 of 1,270 | 1 of 1,708 |
| Running again after churn: median; p99, s | 3.9; 53 | 4.0; 53 | 3.9; 53 | 22; 148 | 3.9; 53 | 136; 6,128 |
| Busiest lab link in any 10 s, % of its budget | 90 | 90 | 90 | 92 | 90 | 90 |
| Busiest uplink | 80 | 95 | 80 | 80 | 95 | 97 |
| Uplinks, MB a kept job hour | 4.5 | 4.8 | 4.5 | 4.3 | 6.2 | 57 |

Headers are left out, and would add about four points to a link. On *Reboot*, hosts are off for 180 s. Jobs run again after 243 s at the median,
and 95% are in two labs again within 9 minutes.

| After 300 hosts lose power unannounced | *Three labs*: the 25 of 27 times that hit 100 jobs or more, 3,246 jobs | *Surprise*: 4 times, 212 jobs | Target |
|---|---|---|---|
| Running again, median | **44 s** | **18 s** | 10 s |
| Running again, p99 | **18 min** | 115 s | 120 s |
| Work lost, p99 | 8.8 min | **12 min** | 10 min |
| Two labs again: p95; worst | **10.7 min**; **62 min** | 2.8 min; 4.1 min | 10 min; 30 min |
| Stranded | **20** | 0 | 0 |

## Against the targets

A target is for the reference week unless it names a variant.

| Target | Verdict | |
|---|---|---|
| Mean lost time of 0.6% or less | Met | |
| At most half that of the best baseline without deltas | **Missed** | It is 0.57 of classic on campus. Pauses, redone work and the hosts' own pauses come to 0.28%, and half the baseline is 0.31%. The pause is the time to compare 3 GB. |
| The worst 1% of each length lose 5% or less | Met | *Thin*, *Reboot* and *Full* lose more. |
| Each campus of three labs or more is within 15 points of the pool's busy share | Met | *Three labs* is not. |
| On *Full*, each of those is 90% busy in every hour | Met | 99% at the least, over one day. |
| Goodput of 95% on *Full* | Met | 99.0%, over one day. |
| On *Full*, every slot freed after a power-off goes to a restore first | **Missed** | Restores come first on their own campus, but join no long queue for an uplink. After the 18:00 power-off, 281 jobs waited 55 min at the median and 118 min at p99, while the pool began 320 new jobs in two hours. |
| 20 power-offs that each hit 100 jobs: running again | **Missed** | Only 29% of those jobs run again within 10 s, which takes a standby. Another 16% do within 20 s, and 27% take over 120 s. Heavy writers have no standby, and a power-off takes free slots with it. |
| The same: work lost | Met | The few power-offs of *Surprise* missed it. |
| The same: two labs again, and none stranded | **Missed** | A job's runner and both its holders can be in those three labs. They wait for the power, an hour. |
| 1 restore in 10,000 stranded under steady churn | Met | *Reboot* and *Full* had one each in fewer. |
| 1 in 1,000 with class changes | Met | Narrowly. *Three labs* and *Reboot* had more. |
| No link over its budget in any 10 s | Met | On every variant. With headers, the busiest uplink of *Full* would be at its budget or just over. |
| Predicts real runs within 20% | **Missed**, and not measured at this commit | [One of four drills](runs-up-to-0.3.0.md#drills-on-one-machine) was further off. |

[The journal](lost-time.md#earlier-results-at-full-size) has earlier commits' results.
