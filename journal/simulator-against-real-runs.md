# The simulator against real runs

**Problem.** The figures for a week at full size are simulated, so they are worth only as much as the simulator's
predictions of runs that can also be made for real. The aim was to be within 20%, or 0.1 points of lost time.

**Outcome.** [With costs measured in another run](#predictions-with-costs-from-another-run), it predicts the lost time of `baseline`,
`power-off-short` (only just) and `stampede` within 20%. It misses `storm` by half, or 1.9 points. That is one run of each.
It has no model of CPU, so it is far too hopeful about a machine that is short of it. The sections are in the order of the work.

## The real runs
The first working scheduler (425a140, "old") and 313aabd ("new") ran alternately, three times each, with seed 844978 and
capped links, on an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB. `baseline` (on 8 cores) and
`power-off-short` (on 24) ran side by side, for 390 s at most. Six runs of `power-off` itself would have taken over an hour.
Each commit used its own runner. The scenarios, the standard job and the definitions of the figures are the same in both.

| `baseline`, 30 jobs | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| Lost time | 11.50% | 8.59%* | 9.26%* | 6.60% | 5.16% | 5.53% |
| The median job's | 9.21% | 3.49% | 3.11% | 3.77% | 4.14% | 2.63% |
| Running again after the lab's power-off: median, s | 2.59 | 2.89 | 3.03 | 2.91 | 2.50 | 2.46 |
| The slowest restore after any fault, s | 5.4 | 5.1 | 3.2 | 14.3 | 8.5 | 7.3 |
| Saves | 374 | 406 | 356 | 543 | 538 | 547 |
| Uplinks, MB a kept job hour | 458 | 396 | 488 | 372 | 331 | 340 |
| Busiest link, of its budget | 103% | 100% | 107% | 91% | 91% | 91% |
| Restores (stranded) | 15 (0) | 12 (0) | 12 (0) | 19 (0) | 18 (0) | 18 (0) |
| No idle CPU, s | 23 | 11 | 10 | 11 | 10 | 9 |

\* Stopped at the time limit with 29 right answers. The last job counts as 100%, about 3 points, which overstates the loss.
So these runs do not show that the new scheduler loses less time in this drill.

| `power-off-short` | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|---|---|---|---|---|
| Jobs | 339 | 365 | 352 | 395 | 398 | 408 |
| Lost time | 23.29% | 20.50% | 22.37% | 18.04% | 16.70% | 16.67% |
| Goodput | 69.9% | 70.5% | 69.6% | 74.8% | 76.4% | 75.4% |
| The lab's 97 jobs running again: median, s | 50.6 | 50.1 | 51.7 | 48.7 | 47.2 | 47.1 |
| The slowest of them, s | 83 | 126 | 126 | 89 | 130 | 140 |
| Saves | 1,787 | 1,788 | 1,754 | 2,132 | 2,243 | 2,222 |
| Uplinks, MB a kept job hour | 21.4 | 34.8 | 32.5 | 13.2 | 10.8 | 12.4 |
| Busiest link, of its budget | 104% | 151% | 146% | 88% | 89% | 90% |
| Restores (stranded) | 106 (0) | 105 (0) | 104 (0) | 104 (0) | 104 (**1**) | 104 (0) |

Every answer was right in the ten runs that finished. The stranded job finished too; its record was not kept, so the
cause is unknown. The new version's slowest restores are slower, and its runs used 11% more CPU, for more jobs and saves.

The short drill is harsher than `power-off`. Its fault comes 75 s after 324 jobs start together, when most of the lab's
jobs have no save yet and start again from nothing. They then wait for a slot, since the pool is full.

## What was wrong in the simulator
Playing the same files showed five places where it did not follow the real runner's rules. All were corrected in 1c9e916,
before any of the results above was known.

- It refused a fault on a job's `runner` or `holders`, so it could not play `baseline` at all.
- Goodput was divided by the slot time of whole hours, the drain included. This hid in runs that last whole days.
- Lent time was sampled every 30 s, and a paused host counted as lent.
- What was left of a backlog was run, not withdrawn.
- Finished jobs were replaced only every 30 s.

| At 313aabd | Real, median | Simulated before | After | Error | Ten other seeds for the scheduler alone |
|---|---|---|---|---|---|
| `baseline`: lost time | 5.53% | refused | 3.86% | **-30%** | 2.28-4.19% |
| Running again after the lab's power-off, median | 2.50 s | | 2.9 s | +16% | 2.5-3.3 s |
| Saves | 543 | | 579 | +7% | 549-645 |
| Uplinks, MB a kept job hour | 340 | | 298 | -12% | 214-342 |
| `power-off-short`: lost time | 16.70% | 12.83% | 13.60% | -19% | 13.27-14.58% |
| Goodput | 75.4% | 12.5% | 74.7% | -1% | 74.5-76.1% |
| Running again, median | 47.2 s | 41.2 s | 41.2 s | -13% | 40-48 s |
| Running again, slowest | 130 s | 138 s | 108 s | -17% | 92-178 s |
| Jobs | 398 | 462 | 423 | +6% | 403-427 |
| Saves | 2,222 | 2,988 | 2,649 | +19% | 2,513-2,760 |
| Uplinks, MB a kept job hour | 12.4 | 8.1 | 8.7 | **-30%** | 6.0-9.8 |

The last column keeps the faults and the jobs. With 30 jobs, the luck of placement alone moves lost time by more than 20%.

## Where the rest of the gap is
Mostly in a job's start. In `baseline`, a job that was never moved lost 5.2 to 6.6 s, of which 3.6 to 4.1 s passed between
its start and its first line of output. The simulator charges about 2.4 s in all for a job's start, pauses and end.
On jobs of 230 s, that difference is some 1.4 of the missing 1.7 points.

The likely cause is that jobs run on idle CPU, of which the simulator has no end, and that these jobs started while the
other drill was starting 324 agents. Running the two side by side was a mistake. In one run of `baseline` without the
other drill (cb1099b, same seed, on a like machine busy with other work), the first line came after 1.0 s and lost time
was 4.37%, which the simulator misses by 12%. One run does not settle it: repeat it alone on an idle machine.

In `power-off-short`, a job that was never moved lost 7.6 to 9.4 s, where the simulator's start, pauses and end come to
about 4 s. Its uplinks carry only copies, inputs and results, while real counters also see headers, output and control
traffic. Neither gap was traced further.

A few seconds at the start are 0.01% of a 16 h job, so they should matter little to the week's figures. But no real run
here checks those figures' own regime, of gigabyte states and lost time under 1%.

## What it left out
Each line of the standard job's output has a time, so a record shows where a job waited. `python -m drills.simulator.calibrate FOLDER`
prints it. `baseline` ran twice at b452fb3, on the same kind of machine beside 35 to 45 busy processes. No idle one was to be had.

| Seconds | Had been simulated | Seed 844978 | Seed 51207 | Now the cost |
|---|--:|--:|--:|---|
| A safe point that is not wanted, four times a second | 0 | 0.0006 | 0.0007 | `unwanted_safe_point` |
| A save, by the job's own clock | 0.013 | 0.095 | 0.97 | `unseen_pause`, the difference |
| From a restart to the job's first line | 0 | 0.23 | 0.28 | `program_start` |
| A first start, beyond the job's own work | About 0.1 | 0.82 | 0.68 | Only `program_start` of it |
| Without idle CPU | | 3 | 70 | |

| | Seed 844978 | Seed 51207 |
|---|--:|--:|
| Real lost time | 4.85% | 9.45% |
| Simulated with none of those costs, median of ten scheduler seeds | 3.40% (-30%) | 3.73% (-61%) |
| With the first run's costs | 4.62% (-5%) | 4.64% (**-51%**) |
| With the run's own costs | 4.62% (-5%) | 11.58% (**+23%**) |
| Uplinks, MB a kept job hour: real; simulated with its own costs | 340; 332 | 332; 297 |
| Saves, likewise | 573; 646 | 465; 657 |

So the gap is what a job's own clock sees and its agent does not, and it grows with the machine's load, since jobs run on idle CPU.
One run's costs do not predict another under a different load. The second run also had a restore that was stranded for 46 s.

**A wrong guess.** We first charged the 0.095 s as the pause itself. Controllers then saved half as often as the real ones, which are told
only of the agent's part.

**Uplink bytes.** The simulated vault was on no campus, so inputs were never counted and every result was. It is now behind its brokers'
uplinks, and each save on another campus adds 5.5 KB of talk and output, as measured on the quiet uplink of the first run.
For `power-off-short` that gives 9.0 to 11.4 MB a kept job hour (medians, under three sets of costs), against 8.7 before and a real 12.4.
With the first run's costs its lost time is 14.6%, against a real 16.7%. Those real figures are of an older commit, so this is no proof.

The three costs are 0 unless set, as they belong to a program and its machine. At the 0.1 ms that an idle machine takes, four unwanted safe
points a second would add 0.04 points to the reference pool's lost time, under any policy that saves. If each of its saves delayed a job by
0.08 s more than its agent sees, its pauses would cost about two thirds more.

## Predictions with costs from another run
All at 15a69b8, with fresh seeds and capped links, on a virtual machine with 32 AMD EPYC cores that ran nothing else.

**A failed idea.** To fit three runs of each drill into the time, we first ran four at once: about 1,100 agents. Each pool came up
on half of the cores, so as to leave the others' jobs some idle CPU (`drills/series.py` at 17ff0c0, since removed). We had guessed 6 cores
a drill. Alone, `storm` averages 8 and `power-off-short` 10, mostly in the agents. Together they averaged 22, with long stretches of none idle.
A save then delayed a job by 0.6 s or more, against 0.03 to 0.19 s alone, and our time limit stopped three runs before their last jobs ended.

| Run | Seed | No idle CPU, s | Lost time | Simulated | Saves | Restores | Running again: median, worst, s | Busiest link |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `baseline`, alone | 247678 | 0 | 4.71% | 5.33% | 490 | 16 | 2.7, 4.3 | 91% |
| `storm`, alone | 76421 | 3 | 3.70% | 1.82% | 1,670 | 9 | 2.9, 3.2 | 89% |
| `power-off-short`, alone | 886390 | 14 | 17.88% | 14.39% | 2,368 | 102 | 48.6, 125 | 90% |
| `stampede`, crowded | 976166 | 108 | 38.83% | 32.93% | 1,802 | 200 | 39.9, 137 | 88% |
| `baseline`, crowded | 605738 | 26 | 11.61% | 5.42% | 488 | 15 | 3.3, 5.6 | 91% |
| `storm`, crowded | 684481 | 57 | 13.47% | 1.91% | 1,767 | 7 | 4.0, 7.9 | 89% |
| `power-off-short`, crowded | 782440 | 48 | 31.50% | 14.47% | 1,607 | 104 | 72.1, 136 | 89% |
| `power-off-short`, crowded, stopped | 749247 | 47 | 25.01%* | | 2,384 | 96 | 58.6, 108 | 90% |
| `baseline`, crowded, stopped | 281500 | 10 | * | | 303 | | | 90% |
| `storm`, crowded, stopped | 17617 | 18 | * | | 1,564 | | | 88% |

\* Unfinished jobs count as wholly lost, and in the last two nearly all were. The times are for the fault that moved most jobs.

Every answer was right in the seven runs that finished. In all ten, none was stranded, and no job left a host that was under no fault.

| Mean seconds, alone | `baseline` | `storm` | `power-off-short` |
|---|--:|--:|--:|
| `program_start` | 0.124 | 0.157 | 0.269 |
| `unwanted_safe_point` | 0.00065 | 0.00091 | 0.00092 |
| A save by the job's clock; less about 0.013 it is `unseen_pause` | 0.044 | 0.030 | 0.187 |
| A first start, which is not an input | 0.26 | 1.30 | 4.19 |
| From the last step until the client saw the end, likewise | 0.27 | 3.72 | 0.30 |

`baseline` was simulated with the costs of `storm`, and the others with those of `baseline`, once each.
In `storm`, 160 jobs start together and end together, which took 5.0 s a job against a simulated 2.6. That is 1.0 of the missing 1.9 points.
We did not find why its ends are slow, nor the rest of the gap.

**Paused hosts.** Run alone, `storm` took 4 jobs from paused hosts and `baseline` 3. Each ran again on trial within 6 s, and took over
8 to 22 s into the pause of 40 s. That is the rule: whichever is further ahead keeps the job.
The crowded runs took 11 more, one of them just as its host woke.

**Why `stampede` loses a third.** Its six peers sit behind two lab links of 14 MB/s. In the simulator those are full from the start, 32 of the 206 jobs have
no save yet when the power goes, and redone work is 26 of the 33 points. Then 170 copies of 15 MB need 90 s to get out again.

**The one stranding of 313aabd** is still unexplained. It did not recur in 302 real restores of that drill, nor in 80 simulated runs
of its first 200 s, half of them with that run's faults. `python -m drills.incidents DIR` now tells what befell each host that a stranded job waits for.

## Two drills again, each alone
At 71f5bd8, with fresh seeds and capped links, one after the other on a virtual machine with 32 AMD EPYC cores that ran nothing else.
Neither seed was simulated, and `power-off-short` was not repeated.

| Run | Seed | No idle CPU, s | Lost time | The median job's; the worst | Saves | Restores | Running again: median, worst, s | Busiest link |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `stampede` | 416741 | 14 | 32.95% | 32.67%; 54.39% | 3,745 | 200 | 43.5, 128 | 89% |
| `storm` | 954595 | 3 | 3.74% | 3.64%; 25.18% | 1,655 | 9 | 3.0, 3.2 | 89% |

Every answer was right, none was stranded, and no job left a host that was under no fault. `storm` took 3 jobs from paused hosts,
each running again within 3.5 s, and its uplinks carried 1.5 MB a kept job hour. Its lost time is that of 15a69b8.

`stampede` saved twice as often as in its crowded run and lost 6 points less, but its restores took about as long. The commit, the seed and
the load all differ, so the gain cannot be put down to any one. Its jobs spent 8,983 s in all being restored from a checkpoint,
725 s from their inputs, and 7,971 s on trial while their old host was silent.

## A lead on `storm`'s slow ends
Results that have not arrived 0.3 s after a job's end must queue for a grant of half the path, so two of a campus move at a time, however small.
Simulated results of 100 KB always beat that, and real ones in a crowd may not. With seed 76421 at 69d8076, and each upload made to begin late:

| Late by | 0 | 0.4 s | 1 s |
|---|--:|--:|--:|
| Simulated lost time | 1.85% | 2.13% | 2.38% |
| The same, with 5 s of grace and so no queue | | 1.98% | 2.22% |

So the queue adds 0.4 s to a job when a turn takes 0.05 s. Real turns include a commit and its messages, which take no simulated time. It would
take turns of about 0.4 s to explain 3.7 s, and they were not measured. The gap stays unexplained.

## Earlier single runs, on a busy machine
Every answer was right in all of them.

| Drill | Commit | Figures |
|---|---|---|
| `baseline` | f9c367a | Lost time 6.9% |
| `power-off` | 425a140 | Lost time 18.2%, goodput 74%, running again in a median of 92 s |
| `storm` | 4a392d2 | Lost time 6.1% |
| `stampede` | e76f7d5 | 426 hosts and 198 restores: median 64.5 s, worst 159 s, none stranded. Links at most 88% of budget. Lost time 50%, with no idle CPU for half of the run. |

## Jobs that compute, with 0.4.0's save path
The costs were [fitted to one run](simulated-costs.md#measured-again-on-separate-machines) of three large jobs, and then tried on three later runs of twelve kinds. [The manual](figures-before-0.5.0.md#how-true-it-is) has the table.
Four rows are close, where one was. Large jobs on four cores are within 0.03 to 0.21 points, and were 0.03 to 1.7 off. Small jobs on two cores still lose 0.16 to 0.41 points more than predicted, and we did not find where.
Hosts with every core lent lose 9 points more. Their agents took 8% of a core and not 6%, and 3 to 6% was stolen from them, which together leaves about half of the gap unexplained.

Wrong guess: that a background save's child costs its job what the agent does, 40% of its CPU with one spare core. That gave 1.66% against a real 0.33%. The agent's cost comes from interrupts, and the child raises none.
