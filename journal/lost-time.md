# Lost time: what it is made of, and what shrank it

Every figure here is simulated with the product's own cores. Unless it says otherwise, it is one day of
`drills/scenarios/small.toml` (800 hosts, 400 jobs), from an empty pool, in percent of job time. Policies were chosen on seeds 1
to 3 of that pool. [docs/simulator.md](../docs/simulator.md) reports on other seeds and the full-size pools. A change of policy
reshuffles who is hit by which fault, so **single runs differ by about 0.02 by chance**, and smaller gaps mean nothing.

## The way down

| Step | Lost | Pauses | Redone | Fetching | Start and end |
|---|--:|--:|--:|--:|--:|
| Deltas, an interval for each job, warm [standbys](standbys.md), trials; a pause of 0.4 to 1.4 s | 0.94 | 0.28 | 0.37 | 0.02 | 0.18 |
| Save just before class changes | 0.91 | 0.28 | 0.36 | 0.02 | 0.17 |
| A pause of 0.15 to 0.23 s, and unused allowances go to other jobs | 0.74 | 0.11 | 0.35 | 0.02 | 0.17 |
| Inputs go first and double their sharers; the one-lab campus is used last; small saves overtake | 0.57 | 0.11 | 0.29 | 0.02 | 0.08 |
| Replace a holder when no standby is free | 0.53 | 0.11 | 0.27 | 0.00 | 0.08 |
| The measured costs, on seed 2 | 0.50 | 0.11 | 0.22 | 0.01 | 0.08 |

Three parts hardly move: 0.04 for the hosts' own 40 s pauses, 0.03 for reading 3 GB from a holder's disk, and 0.005 for detection.

**The pause came first.** Lost time goes as its square root, and no policy could make up for it: with everything else in place, the
old pause gives 0.70 against 0.50. [pause.md](pause.md) has how it was cut.

**Then the starts, which we had not thought of as a cost.** The first sign was a part named "start and end" that was five times our
estimate. Each array's jobs all fetched their inputs from the one host that had them, behind that host's own first 3 GB save, and
waited up to 13 minutes. Most of what is left is the first hour, when every job of an empty pool starts at once.

**Then the queues on lab links.** A 25 MB save took 20 s to commit, because it waited for 2 GB ones. Letting it overtake made that
4 s, and raised the large ones from 75 s to 101 s. With the real cost of encoding, large ones reached 170 to 190 s. A trace of their rates showed
why: each small save took the whole link, the large one stopped dead, and its other three links stood idle or went to someone
else. Taking at most a quarter by force brought that to 110 to 130 s (8 hours, seeds 2 and 3: 0.499 and 0.481 became 0.474 and 0.471).

## Intervals
A price for each link, adjusted from its measured use, was the first idea. It would lag by an interval, and need other gains for a
drill that saves every 5 s than for a pool that saves every 200 s. But when a link binds, the best intervals are in proportion to
the roots of the deltas, so the interval that fills it has a closed form. Its flaw showed in the link figures: half full, where
63% was planned, because light jobs did not use their allowance. Each now counts only for what it uses.

| Share of a link that saves are planned to fill | 0.55 | 0.6 | 0.7 | 0.8 | 0.85 |
|---|--:|--:|--:|--:|--:|
| With the long pause | | | 0.91 | | 0.95 |
| With the short one, before overtaking | | 0.72 | 0.74 | 0.74 | |
| After overtaking | | | 0.57, 0.56 | 0.57, 0.58 | |
| 8 hours, measured costs | 0.49 | | 0.50 | | |

It is flat, since what a shorter interval gains is lost in the queue. We kept 0.7.

## Trade-offs, both sides built
Seed 2, with the measured costs. Each loser runs in 0.3.0 (21a54f8), as `python -m experiments.policies NAME` or by the option shown.

| Design | Lost | Worst 1% of 2-4 / 4-12 h jobs | Verdict |
|---|--:|--:|---|
| **As chosen** | 0.497 | 3.4 / 4.0 | |
| The runner sends to both holders (`direct`) | 0.490 | 4.9 / 7.6 | A tie in the mean, and 1.03 against 0.91 in an earlier round. Relaying crosses a thin uplink once. |
| Three holders (`three-holders`) | 0.612 | 6.5 / 4.8 | Lost: the links pay for it. A new third holder also never catches up if its first copy outlasts an interval. |
| One holder of each light job on another campus (`abroad`) | 0.521 | 3.4 / 4.6 | Lost: six times the uplink bytes and slower restores. No scenario here loses a campus, which is all that it would help. |
| No trials (`no-trials`) | 0.538 | 2.3 / 5.8 | Lost: running again takes 44 s at the median, not 18 s. |
| No saving before class changes (`no-rushes`) | 0.503 | 3.8 / 5.0 | Within the noise in the mean. A class change redoes 68 s at the median, not 38 s. |
| Busy holders are never replaced (`--tune standby_free_share=2.0`) | 0.496 | 1.7 / 2.6 | A tie here, and 0.57 against 0.53 on seed 1. Fetching is 0.02, not 0.01. |
| Capture only when the links are clear (`clear-links`) | 0.494 | 2.0 / 5.0 | A tie, so the simpler design stays. It shortens the queue and lengthens the interval by as much. |
| Encoding for free (`--cost seal_per_gb_changed=0`) | 0.483 | 1.9 / 4.2 | A bound: a faster codec would gain little. |

[class-changes.md](class-changes.md) has the designs against stranding, and [two-levels.md](two-levels.md) the copies within the runner's lab.

### Free slots for restores
On `small-full.toml`, where the backlog never empties:

| Slots kept free | Goodput | Lost time | Running again after churn, median | After a class change | After the power-off |
|---|--:|--:|--:|--:|--:|
| None | 98.4% | 4.6% | 244 s | 1,080 s | 3,740 s |
| 2% beyond a campus's first hundred | 96.9% | 5.5% | 46 s | 798 s | 2,880 s |

By the headline measure, filling every slot wins, because an idle slot counts against the job that is next in line. At first we kept
the 2% all the same, for the shorter wait after churn. A second look, with drafts and standbys, said the same more loudly:

| Slots kept free (20 hours, seed 2) | Goodput | Lost time | Running again after churn, median |
|---|--:|--:|--:|
| **None** | 98.0% | 4.75% | 247 s |
| 0.5% | 97.8% | 5.06% | 193 s |
| 2% (`spare-slots`) | 96.7% | 5.79% | 52 s |

The reserve shortens one job's wait by lengthening others' by more, and every job in a full pool has queued for hours. So none is kept now.

## Wrong guesses
- *Restores should cross campuses whenever home is full.* In a real drill 30 of them queued for up to two minutes on one uplink,
  holding slots there, while slots came free at home and went to new jobs. Now none joins a long queue.
- *A trial should last as long as the unsaved work.* After a lab's power-off that left jobs saving nothing for 140 s.
- *A second holder belongs on another campus rather than beside the runner.* When a campus fell to two labs, jobs went 115 to 160 s
  without a save, against a usual 15 s, waiting for a first copy across the uplink.
- *Send new jobs where links have room.* Links that were merely well used pushed the campus with the smallest labs to 86% busy,
  beside a mean of 54%. Counting strain only when links are nearly full was meant to mend that, and did not: it
  still ran at 65 to 75%. Saves are planned to fill lab links, so those are always strained somewhere. The third design lets
  them sway the choice by four points at most.
- *Older transfers should take their rate back from younger ones.* It made large saves slower still, at 286 s.
- *Results are too small to ration.* One upload of 20 MB took the thinnest uplink to 131% of its budget.
- *Ordinary engineering would lose twice as much.* Tuned hard and given our pause, two of the [baselines](baselines.md) come within a
  tenth of a point of this design. What it keeps over them is that it needs no server, and that a save is always in two labs.

## Where it ended
At 30e6f8f the reference week, on a fresh seed, lost 0.36%: pauses 0.11, redone work 0.13, starts and ends 0.04, the hosts' own pauses 0.035, and
0.035 for detection, slots, fetching and preparing together. [The manual](figures-before-0.5.0.md#results) has today's results.

| Missed target | Designs tried | Why it stays missed |
|---|---|---|
| Half the best baseline (0.59 of it) | A shorter pause; standbys; a quicker seal; drafts | The baselines are given each gain in the pause and the seal. Sweeping the whole directory did not shorten the steady pause. |
| Links never over budget | Forgetting cached inputs at a restart; pacing results that wait; brokers on a link of their own | The last works, but it is advice and not a fix. The broker's end of an uplink has no owner among the controllers. |
| Running again in 10 s after a power-off | Holders with free slots, spread over a lab's jobs; trials; standbys | Standbys brought the median under churn from 18 s to 3 s, and we expected the same here. It did not move. |
| None stranded | Holders in two other labs; avoiding labs that fail together; neighbours | Only with three labs at once, which is harsher than the target's one. Two shared outages are needed to learn from. |

**Where we left the first plan.** The broker was to keep heavy writers off a campus that saves across its uplink. It cannot know one until
the job has saved twice, so such a campus is used last, and its controller moves a job that proves heavy to a holder abroad. That holder
has the copy, so the move needs no further bytes to pay for. Saves rank by size and age, which stands in for work at risk per byte.
A lab's losses by hour of the week are learnt, but the reference pool's classes are drawn at random, so no run here shows a gain from that.

## What is left
The floor with this pause is about 0.25%: the pauses, the work between them, and the hosts' own pauses. Three designs went at the rest.
[Standbys](standbys.md) took reading the copy out of most restores. A cheaper seal, with verifying during the push, took a heavy save
from 120 s to about 70 s. Drafts took the lab links out of the heavy writers' redone work. Relaying while still receiving would take
another 16 s off a quarter of the jobs' saves, or about 0.01 of a point, and we did not build it.

## Earlier results at full size
These are with seed 41. [0.3.0's results](simulated-0.3.0.md) are those of a6f59f2, with seed 5904. The mean hardly moved. Both commit and seed
differ, so these changes cannot be put down to either:

| | 30e6f8f | a6f59f2 |
|---|--:|--:|
| Stranded by class changes, reference week | 0 of 7,639 | 6 of 7,661 |
| Three labs at once: running again, median | 18 s | 44 s |
| Three labs at once: two labs again, p95 | 14 min | 10 min |
| *Full*, a day: lost time; the server with deltas | 2.80%; 2.22% | 2.36%; 1.96% |

That median jumps between [three values](tails.md#at-full-size), and 45% of the jobs were under 20 s. A reference day at 6d355ca lost the same 0.392% as at a6f59f2.
On *Thin* the baselines below lose more than the manual's, the whole-copy server most (4.49% against 2.45%). They were probably run without *Thin*'s own settings.

We had planned weeks of every variant at 42 s an hour. On the busy machine an hour took 65 to 90 s, and at worst 180 s, with a flat profile. So four runs
were ended after 24 to 48 hours, and two slices of a fifth early, by closing their books from a debugger.

### Days, at 69d8076

| | Reference | Thin | Full, in three slices |
|---|--:|--:|--:|
| Lost time, %: **Tidepool** | **0.40** | **0.87** | 2.74 |
| A 10 Gbit/s server on each campus, with deltas | 0.55 | 0.89 | **2.22** |
| Classic on campus, tuned | 0.62 | 1.82 | 2.59 |
| Tidepool's worst 1% of jobs of 2-4 and 4-12 h | 2.3%, 1.7% | 20%, 10% | 36%, 19% |
| Busiest uplink in any 10 s, of its budget | 80% | 80% | 97% |
| Busiest lab link | 90% | 93% | 90% |
| Uplinks, MB a kept job hour | 4 | 4 | 49 |
| Stranded, of all restores | 0 of 3,956 | 0 of 3,719 | 1 of 6,599 |

No link passed its budget, nor in the first six hours of *Reboot*, where uplinks reached 80%. Headers would add about four points.
A day counts its crowded first hour seven times as heavily as a week does.

### Weeks and other variants, at 30e6f8f

These predate the pacing of the vaults, and the check of a standby at its start, which adds 0.9 s to most restores.
Tidepool's weeks ran in four slices, and its days in two or three.

| Lost time, % | Reference, a week | Thin, a week | Three labs at once, a week | Surprise, a day | Reboot, a day | Full, a day |
|---|--:|--:|--:|--:|--:|--:|
| **Tidepool** | **0.36** | **0.74** | **0.42** | **0.44** | **0.81** | 2.80 |
| A 10 Gbit/s server on each campus, with deltas | 0.57 | 0.92 | 0.70 | 0.56 | 0.89 | **2.22** |
| Classic on campus, tuned | 0.61 | 1.89 | 0.79 | 0.62 | 0.98 | 2.59 |
| That server, with whole copies | 1.46 | 4.49 | 1.62 | 1.44 | 2.26 | 4.18 |
| Classic on campus, every 15 minutes | 2.64 | 12.0 | 3.09 | 3.12 | 3.57 | 6.47 |
| Classic, tuned | 18.6 | 18.7 | 20.4 | 18.4 | 28.9 | 29.2 |
| Classic, every 15 minutes | 33.3 | 33.2 | 35.4 | 32.7 | 42.6 | 38.4 |
| Restart from zero | 54.7 | 54.7 | 58.9 | 41.5 | 50.2 | 43.9 |

*Three labs at once* is `surprise-building.toml`. It takes out 300 hosts as three labs of 100, because a lab of 300 runs only about 50 jobs.
The baselines are [tuned hard](baselines.md), and are given Tidepool's short pause and quick sealing. Their inputs take no link.
**On *Full*, the server with deltas and classic on campus both win.**

| Measure, reference week unless named | Result | Target | |
|---|---|---|---|
| Mean lost time | 0.36% | 0.6% | Met |
| Against the best baseline without deltas | 0.59 of it; 0.39 on *Thin* | Half | **Missed** |
| Worst 1% of jobs of 2-4, 4-12 and 12-30 h | 3.1%, 1.6%, 1.2% | 5% | Met |
| The same on *Thin*; on *Full*, 2-4 and 4-12 h | 11.4%, 6.7%, 4.3%; 41%, 16% | Report | |
| Balance: widest hourly gap of a campus of three labs or more | 12 points; 13 on *Thin*; 19 and 31 after surprise power-offs | 15 | Met |
| The single-lab campus | Idle; 92% busy on *Full* | Apart | |
| Stranded under steady churn | 0 of 16,748; 1 of 16,643 with *three labs*; 2 of 2,278 on *Reboot*, 2 of 4,240 on *Full* | 1 in 10,000 | Met |
| With class changes | 0 of 7,639; 1 of 7,817 on *Thin*; 2 of 2,132 on the two other days | 1 in 1,000 | Met |
| Running again after churn: median; p99 | 3.0 s; 57 s | | |
| *Full*: goodput; least busy hour of a campus of three labs or more | 98.9%; 99% | 95%; 90% | Met |
| *Full*: wait to run again after the 18:00 power-off: median; p99 | 56 min; 118 min | Report | |
| *Reboot*: running again, median, with hosts off for 180 s; two labs again, p95 | 227 s; 14 min | Report | |

| After 300 hosts lose power | *Surprise*: 3 times, 170 jobs | *Three labs*: 22 times, 2,654 jobs | Target |
|---|---|---|---|
| Power-offs that hit 100 jobs or more | 0 | 17 | 20 |
| Running again: median; p99 | **18 s**; **183 s** | **18 s**; **17 min** | 10 s; 120 s |
| Work lost, p99 | 8.9 min | 7.6 min | 10 min |
| Two labs again: p95; worst | 3.7 min; 5.7 min | **14 min**; **62 min** | 10 min; 30 min |
| Stranded | 0 | **12** | 0 |
