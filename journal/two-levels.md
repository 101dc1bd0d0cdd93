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

## In the product: drafts

Today the peer is a holder, a host of any other lab, or a neighbour in the runner's own, whichever is expected to lose least. A draft crosses lab links once at most.

The first full-size run of *Thin* lost 2.0%, against 1.0% for a checkpoint server, so we built it. The figures below are simulated
with the product's cores: nine hours of `small.toml` with 1 Gbit/s labs, seed 2, from an empty pool. *Age* is the mean age of the saved
checkpoint, sampled from the fourth hour on. It is far less noisy than lost time.

**First we tried to do without.** A 2 GB save needed 72 s of link and took 1,000 s, so we guessed that the queue was the whole problem.

| Design | Lost | Age |
|---|--:|--:|
| As it was | 1.78% | 805 s |
| A displaced transfer's other links are offered to others at once | 1.73% | 716 s |
| Capture only when the job's links owe little; best of eight settings | 1.56% | 619 s |
| [Fewer rate changes, and no transfer left to crawl](simulator-speed.md) | 1.57% | 683 s |
| That, with drafts | **0.97%** | 717 s |

Holding a capture back shortens the queue, but the links then stand idle part of the time, and nothing can make 2 GB fit through them
more often than every 20 minutes. About 0.25 of each figure is the first hour, when every job wants its first copy at once.

**The protocol needed one new fact.** We feared a second kind of copy. Three ways to let a neighbour delete old drafts:

| Way | Trouble |
|---|---|
| Drafts share a number, and the runner says which is the latest | A copy is deleted without the ledger's word, against rule 5. A controller that lagged could save one that is gone. |
| Saving a draft closes the runner's epoch | Simple for the host, but a runner that was only paused loses its job with no candidate ready, against rule 6. |
| **The record names the latest draft** | One small write for each draft. Saved numbers get gaps. |

With the third, a draft is a proposal that the ledger has answered with "go on". The store, the output spool and the takeover did not
change. The controller already finished a save whose runner had gone, and a rescue is that same path. It is two writes, a save and then
the takeover, and not one. Each keeps its own rules, and a runner that wakes between them keeps its job.

We could have counted the neighbour as one of the two holders of a rescued draft, and saved a hop of 36 s. We did not, because rule 3
wants both outside the runner's lab, and the runner may wake.

**When a capture becomes a save.** Captures now come every two minutes anyway, so the choice is made as each arrives, by its age and
by what its links owe. That gives the gain of holding back, with no polling.

| Earliest save, of the interval; delay for each delta owed | 0.7; 0.1 | 1.0; 0.1 | 1.3; 0.1 | 0.7; 0.3 | 1.3; 0.3 |
|---|--:|--:|--:|--:|--:|
| Lost | 0.97% | 0.95% | 0.95% | 0.96% | 0.96% |
| Age | 717 s | 775 s | 896 s | 906 s | 1,089 s |

Lost time is flat, so we took the setting with the youngest saves, since those are what survives a lab's power-off. With 5 Gbit/s labs,
drafts for the heavy writers gave 0.443% against 0.452%, as the plain model had said.

**The cost** is to owners: a heavy writer and its neighbour write as much on thin links as they would on fat ones. So a host with an
owner's limit takes no part.

**What a review found.** No wrong answer, but ways to stop saving, each a wait with no end: a draft that rotated among unreachable
neighbours, an overdue draft with no copy left, a draft that a new controller knew nothing of, and a reclaimed runner's draft that
could not get out. Random faults had missed them, because they end after 90 s and only one seed in twenty saved a draft.
With drafts forced on, two seeds in 800 found one more: a capture during a move stopped the move, whose booked links then starved the save.
