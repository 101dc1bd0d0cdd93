# The simulator against real runs

**Problem.** The figures for a week at full size are simulated, so they are worth only as much as the simulator's
predictions of runs that can also be made for real. The aim was to be within 20%, or 0.1 points of lost time.

**Outcome.** The power-off drill is predicted within 20%, its lost time only just. The baseline drill's lost time is missed
by 30%. The simulator is too hopeful in both, and no cost was changed to close the gap.
[A later look](#what-it-left-out) found what it left out. Given a run's own measured costs it is 5% below one run and 23% above
another, and it has not yet been shown to predict a run on an idle machine.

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

## Earlier single runs, on a busy machine
Every answer was right in all of them.

| Drill | Commit | Figures |
|---|---|---|
| `baseline` | f9c367a | Lost time 6.9% |
| `power-off` | 425a140 | Lost time 18.2%, goodput 74%, running again in a median of 92 s |
| `storm` | 4a392d2 | Lost time 6.1% |
| `stampede` | e76f7d5 | 426 hosts and 198 restores: median 64.5 s, worst 159 s, none stranded. Links at most 88% of budget. Lost time 50%, with no idle CPU for half of the run. |
