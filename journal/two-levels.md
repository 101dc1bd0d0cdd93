# Two levels of copies

**The question.** Lab links set how often a job can be saved to two other labs, and redone work is the largest part of
lost time. A peer in the runner's own lab costs no lab link. Would frequent copies to one pay for a third holder, more
pauses, and a second kind of copy in the protocol? Such a copy is not saved: after a loss it must first reach two labs,
with its uncommitted output, before the job may resume from it.

**The experiment.** `python -m experiments.two_levels`, on the baselines' flow model (see [baselines](baselines.md)).
Every figure is simulated, by a plain policy and not by the product's cores.

- *One level:* deltas relayed through two holders in other labs and saved when both have them, an interval for each job
  from its links' load, and restores on a holder.
- *Two levels:* the same, and a delta to one peer in the runner's lab with every capture and at least every N seconds.
  After a loss that peer relays what the holders lack, ahead of all saves, and then the job resumes on a holder.

One day, seeds 1 and 2, with a pause of 0.10 to 0.14 s a capture. Settings were chosen on seed 101.

| Pool | Policy | Lost time | Pauses | Redone work |
|---|---|---|---|---|
| Reference | One level | 0.50%, 0.53% | 0.10, 0.09 | 0.18, 0.23 |
| Reference | Two, N = 100 s | 0.48%, 0.49% | 0.12, 0.13 | 0.14, 0.15 |
| Reference | Two, N = 150 s | 0.47%, 0.49% | 0.11, 0.11 | 0.14, 0.17 |
| Thin | One level | 1.73%, 1.95% | 0.04, 0.04 | 1.33, 1.55 |
| Thin | Two, N = 100 s | 0.77%, 0.88% | 0.12, 0.13 | 0.32, 0.40 |
| Thin | Two, N = 150 s | 0.79%, 0.87% | 0.09, 0.09 | 0.37, 0.42 |

**What it shows.** On the reference pool a second level saves about 0.03 points. The links there already allow nearly
the interval that the pause alone would choose. On thin links it more than halves lost time. It is worth building for a
pool with 1 Gbit/s labs, and not for one with 5.

**What was tried** (seed 101, with a pause of 0.16 to 0.23 s).

- "Frequent" was the wrong guess. On the reference pool N = 30 s lost 0.92% and N = 60 s 0.69%, against 0.54% for one
  level: the pauses cost more than the work that they saved.
- With the two levels on separate timers, N = 120 s doubled the captures and lost 0.60%. Letting a far save that is nearly
  due share the near one's pause made that 0.51%.
- One level on Thin was at first held back by its queue limit: 1.82% with 35 s of backlog a link, 1.53% with 120 s and
  1.57% with 400 s. The table uses 120 s, and plans for 60% of a link (50% to 140% were tried).

**Limits.** The one-level policy uses only two thirds of Thin's lab links, because it does not balance what holders pass
on. Perfect use might cut its redone work by a third, to about 1.3% lost, which still leaves two levels well ahead.
Both wait 40 s for a silent host instead of starting on trial. The ledger write that saves a near copy is taken to be
free, the relay's second hop adds no delay, and the extra disk is not counted.
