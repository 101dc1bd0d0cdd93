# Baselines

**The problem.** Tidepool's lost time means something only beside what simpler designs lose on the same trace, links and
costs, and a badly tuned baseline proves nothing. Every figure here is simulated.

```
python -m drills.simulator SCENARIO --policy campus --tune roommate=false   # one run
python -m drills.simulator.baselines --variant thin                         # each setting in turn
python -m drills.simulator.picture day.svg Tidepool=t.json Server=s.json
```

## Results
Lost time in percent, for a week and until its last job ends, on seeds 1 and 2. These runs predate the quicker sealing, and counted a job
only from its start. [0.3.0's results](simulated-0.3.0.md) are later ones, with the same settings, which were not tuned again.

| Policy | Reference | Full | Reboot | Surprise | Thin |
|---|---|---|---|---|---|
| Restart from zero | 34.9, 34.9 | 34.8, 34.5 | 59.4, 59.7 | 35.2, 35.6 | 34.9, 34.9 |
| Classic | 14.6, 14.7 | 21.8, 21.8 | 23.8, 23.9 | 14.7, 15.0 | 14.6, 14.8 |
| Server, whole copies | 1.49, 1.48 | 3.55, 3.58 | 2.33, 2.34 | 1.53, 1.52 | 2.37, 2.37 |
| Classic on campus | 0.59, 0.59 | 2.02, 2.03 | 0.95, 0.95 | 0.61, 0.61 | 1.57, 1.57 |
| Server with deltas | 0.55, 0.56 | 1.66, 1.68 | 0.86, 0.87 | 0.57, 0.58 | 0.87, 0.91 |

| Seed 1 | Worst 1%: 2-4 / 4-12 / 12-30 h | Goodput on Full | Uplink MB a kept hour | Stranded restores |
|---|---|---|---|---|
| Restart from zero | 53.5 / 71.5 / 84.7 | 42.9% | 0 | 0 of 24,353 |
| Classic | 54.3 / 59.9 / 51.7 | 69.3% | 663 | 1,043 of 24,741 |
| Server, whole copies | 14.1 / 9.1 / 6.0 | 97.0% | 1 | 0 of 24,459 |
| Classic on campus | 5.0 / 3.2 / 2.3 | 98.9% | 0 | 233 of 24,430 |
| Server with deltas | 5.0 / 3.1 / 2.1 | 99.3% | 0 | 0 of 24,450 |

**The server with deltas is the best baseline on every variant,** and would beat any result of Tidepool's above its row.
It needs a 10 Gbit/s machine on each campus that never fails. Its 0.55% is 0.19 redone work, 0.14 fetching and preparing,
0.12 silent or paused hosts, and 0.09 pauses.

**Classic on campus came second, which we did not expect:** we had guessed 4%. How much of that is tuning (reference, seed 1):

| Classic on campus | Lost time |
|---|---|
| Every 15 minutes, to two random peers in other labs, with no limit or patience | 2.49% |
| Tuned, both peers in other labs, sending the whole 3 GB | 1.07% |
| The same, sending only the 2 GB of memory | 0.82% |
| Tuned, one peer in the runner's own lab, sending 3 GB | 0.73% |
| The same, sending 2 GB (as in the results) | 0.59% |

The last row promises less than Tidepool does: a save may be in one lab only, and it leaves out the job's changed files.
Classic to peers anywhere cannot be rescued (25.6% untuned), because the uplinks carry a round of saves in many hours.

## The model
Faults, starts and ends keep their exact times. Links are shared fairly in steps of 5 s, restores first, and never above
their budget. A week has ten million saves or so, too many for an event each. Steps of 1 s lowered lost time by 0.01 to
0.02 points for the two best baselines.

Every baseline gets Tidepool's detection delay and costs, **including its short pause**, which copying a whole state would
not have by itself. They also get these favours:

- A copy counts as soon as one keeper has it, with no check and no commit. Disks never fill, and the server's has no limit.
- A job restarts on a peer or a returned host that has its copy, without a fetch, and a returning host checks nothing.
- Inputs and results take no link budget. Tidepool's inputs do, which shows in the first hour of a run.
- They are told the hosts' true failure rate, and which labs close.

They have since been given trial starts. They lack repair between saves, and moving out before a lab closes. On the campus of a single lab, both peers
are in that lab. Placing by link load leaves about 30 jobs in a lab of 300, so Surprise hits them lightly.

## Tuning
One setting at a time, on a day of seeds 101 and 102. The table is the first round, with a pause of 0.4 to 1.4 s, from a
start of per-job intervals that fill 90% of a link, 20 s of backlog, placement by load and 40 s of patience.

| Lost time, % | Classic | On campus | Server | With deltas |
|---|---|---|---|---|
| The start | 24.1 | 0.99 | 1.62 | 0.84 |
| Random placement | 24.8 | 1.62 | 1.96 | 0.89 |
| No patience for a silent host | 31.6 | 1.25 | 2.25 | 0.94 |
| One interval for all, shorter | 23.3 (900 s) | 0.97 (300 s) | 1.50 (600 s) | 0.88 (150 s) |
| One interval for all, longer | 23.2 (1 h) | 1.28 (900 s) | 1.64 (1,200 s) | 0.86 (300 s) |
| Intervals that fill 80% / 100% | | 1.02 / 0.96 | 1.77 / 1.51 | 0.84 / 0.84 |
| Backlog a link, 8 s / 60 s | | 1.09 / 1.00 | 2.53 / 1.66 | 0.90 / 0.83 |
| Backlog a link, 200 s / no limit | 21.3 / 26.2 | | | |
| One peer in the runner's lab | | 0.84 | | |
| 35% of a campus filled last, not 15% | | | 1.67 | 0.82 |

A second round from the best of these, and a third with a pause of 0.16 to 0.23 s, each found 3% or less for the three
that stay on campus. The chosen settings are in `plans.py`. The limit on concurrent saves is in seconds of backlog on a
job's tightest link, since a count suits either small deltas or whole copies, never both. Intervals follow the costs by
themselves; the other settings were not swept again for the final pause of 0.10 to 0.14 s.

**Handicaps that we found in our own first versions.**

- Spreading jobs evenly over the servers filled the small campuses, and restores there waited for a slot (0.11 points).
  A share of each campus is now filled last.
- After a reboot every job fetched 3 GB from the server, although its own disk had the copy: 1.3 points on Reboot.
- The reference pool's settings cost the server 4.3% on Thin, against 2.6% with a longer backlog. Thin now has its own.
  On Full no other setting that we tried was better.

## Tuned again, with CPU charged and trials given
One setting at a time, on 18 hours of seed 101. Settings that should not matter moved a figure by up to 0.02 points, so that is the noise.

| Lost time, % | As it was | The best single change | The worst |
|---|--:|---|---|
| Server with deltas, reference | 0.602 | None | Intervals that fill 140%: 0.675 |
| *Thin* | 1.081 | 20 s of backlog: 1.046 | Filling 70%: 1.118 |
| *Programs* (nine of its twelve changes) | 1.152 | 120 s of backlog: 1.138 | 1.160 |
| *Whole*, on 800 hosts | 2.960 | Intervals that count 30% of a save's CPU: 2.924 | Only 15% of a campus filled last: 3.229 |
| *Full* | 1.998 | 35 s of backlog: 1.952 | No restore leaves a full campus: 2.231 |
| Classic on campus, reference, with the earlier and lower costs | 0.745 | 120 s of backlog: 0.742 | Counting 30% of the CPU: 1.178 |

No change gained more than 3.3%, so the settings stayed, but for two from a round with the lower costs. The server's runners keep no copy on their own disks, except on *Reboot*,
and on *Thin* its intervals fill whole links. The two that send whole copies to a server or to any peer are far behind, and were not tuned again.

## And again, with the save path's new costs
One setting at a time, on 18 hours of seed 101, with the costs from one machine. The dearer ones from separate machines came after, and intervals follow those by themselves.

| Lost time, % | As it was | The best | Change |
|---|--:|--:|---|
| Server with deltas, reference | 0.531 | 0.520 | 35 s of backlog, which it now has |
| *Thin* | 0.979 | 0.974 | None |
| *Programs* | 1.089 | 1.082 | None |
| *Whole*, on 200 hosts with 14 GB | 2.617 | 2.333 | Five at once: intervals count 40% of the CPU and fill 70%, 20 s of backlog, 15% filled last, and no movers |
| Classic on campus, reference | 0.777 | 0.772 | None |
