# Rebuilding the controller

## The problem

0.3.0's controller had grown one special case for each failed drill. A job's state was implied by 44 fields that 13 modules wrote, and 30 branches each
had to remember to set a timer. No copy left its campus, and in a full pool displaced jobs waited while new jobs started elsewhere.

## The structure

A job has a run phase and a save phase, and one function reconciles it. Every comparison with a time goes through `Clock.reached`, which notes the
earliest time not yet reached, so a branch cannot wait without setting its deadline. Placement filters, and then adds up seconds.

- **Kinds of place for a copy stayed a ranking.** On paper, an idle uplink scores better than a busy lab link, so copies would leave the campus until restores had no uplink.
- **The losses for a closing, another campus and a past failure are ranks written as seconds.** They are not measured.
- **There are not fewer figures.** We hoped for 25. Naming the unnamed ones, and adding links and replicas, made about 100 in `Tuning`.
- **Predicted rushes and the learnt timetable went.** On `small` (seed 11, 13 hours, the old costs) the rewrite lost 0.381% against 0.366%, where noise is 0.02.
  A class change now redoes 59 s at the median, not 25 s, but only a class change that comes in one instant could ever be predicted.
- **A loop within one event hung a real controller.** A former runner's capture in memory passed for the arrival of its copy, so the transfer was ordered and closed
  for ever. The rounds for one event are now bounded, and the fault simulation fails if the bound is reached.

## Replicas

An earlier experiment made one of the two holders remote, and lost, because every save then waited for an uplink. A *third* copy that follows the commit delays no save.
Its price is the moment after each commit in which it is stale, and 135 MB of uplink for each job hour, against 5. A save is put off for up to 20 minutes while the first copy crosses.

| Real, capped links, seeds 8201 to 8203, on one busy machine | 0.3.0 | Now |
|---|--:|--:|
| `peak-blackout`: running again, median | 41, 41, 41 s | 3.4, 3.8, 3.6 s |
| The same: shown as stranded, of 8; lost time | 5, 6, 1; 19.7, 18.6, 18.0% | 0, 1, 1; 12.3, 12.5, 11.6% |
| `peak-campus`: stranded, of 8; lost time | 4, 5, 5; 14.6, 15.1, 15.2% | 1, 2, 1; 10.1, 9.5, 7.3% |
| `peak-displaced`: running again, median; lost time | 21, 15, 20 s; 10.1, 8.1, 8.2% | 20, 19, 24 s; 9.3, 9.5, 8.7% |

The runs were meant to alternate. But `PYTHONPATH` leaked into 0.3.0's command, so its first runs were of the new code, and it was run again afterwards. Those extra runs
show the noise: medians of 13 to 24 s on `peak-displaced`. **That drill shows no gain.** Its copies need about 36 s of the uplink, and both versions keep that busy.

## One queue for restores: built, and a miss

This design has since been [replaced](one-queue.md).

Waiting jobs' copies are sent to other campuses before a slot is free there. On *Full*, from 17:00 to 21:00, a job displaced at 18:00 still waited a median of 54 to 58 minutes,
against about 55 in 0.3.0's runs of a whole day and a floor of 17. The closing campus's uplink carries about 133 whole copies an hour, which alone puts the median above 40 minutes.
Copies sent ahead were meant to turn those into deltas. They gained nothing, and we did not find out why, so they are off.

**In four of those five runs an uplink passed its budget in some 10 s,** by 4 to 71%. Staging was suspected, but the cause that we found was [in the far end's booking](link-scheduler.md#a-far-source-that-sped-up-too-soon).

## What each rule gains

Simulated at full size with `python -m experiments.ablations`. Only 16 of its 38 runs gave a result in the time that we had. Lost time varies by a tenth of a point with a few strandings.

| Switched off | Scenario, seed | With | Without |
|---|---|---|---|
| A holder with a free slot | Three labs, 8101 and 8102: running again, median | 7, 7 s | 38, 33 s |
| Replicas | The same: stranded | 2, 0 | 1, 3 |
| Avoiding a lab that has just lost a host | The same: lost time | 0.46, 0.57% | 0.40, 0.76% |
| Avoiding strained labs | The same | 0.46, 0.57% | 0.44, 0.65% |
| Short jobs first, among restores | *Full*, 8101: the worst 1% of 2 to 4 h jobs | 33% | 55% |
| Copies ahead of a closing | *Full*, 8101: lost time | 3.97% | 3.90% |
| The same, with no other replicas | *Full*, 8102 | 4.16% | 4.18% |

The first and fifth rows show a gain. The second to fourth are within the noise here; [tails.md](tails.md) has the runs that brought in the third and fourth.
Staging, the last save before a closing, and the thin campus's limits have tests of their behaviour, and no figure of their own.
