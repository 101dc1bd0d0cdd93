# Twenty thousand jobs on 80 GB a day

**The problem.** On [the target pool's twin](target-pool.md), the policy of 0.4.0 wrote 263 GB a host a day and lost 2.7%. Its budget counted only deltas, and whole copies were 112 GB.
All figures are simulated. *Age* is the mean work that is in neither a save nor a draft.

## The design

- **One price for a campus's writes.** First copies, repairs and the saving of lost runners' drafts are forecast, and take 60 to 70 GB. Saves share the rest, and are planned at least every five hours.
- **Past 3 s a GB, writes are dear.** Then there are no spares, no swaps of holders, and no base on a neighbour's disk. A draft that fails is made again, and not saved.
- **Drafts leave the lab,** to a holder or to any host with the memory. Only the peer keeps them.
- **A runner pays for its lab's link** by the root of its delta, so small jobs go to the large labs.

## The steps, in order

The twin from 7 to 11 h. Lost time in so short a run turns on one or two class changes, and these seeds interrupt 10 to 11% of jobs an hour, against a day's 7.3%. So we steered by age.

| Step | Seed | Lost, % | GB | Age, s | What bound next |
|---|--:|--:|--:|--:|---|
| Before | 4 | 2.70 | 263 | 633 | |
| The price, with drafts to holders | 4 | 3.33 | 125 | 878 | A job that once found no memory had no drafts for hours. |
| Runners placed by their change | 4 | 3.86 | 121 | 858 | The same |
| Peers in any lab; planning again each minute; no save for a failed draft | 4 | 2.39 | 110 | 806 | Memory, since the runner held each draft too |
| The peer alone; queues slow a link's drafts; overdue drafts go first | 4 | 4.35 | 98 | 476 | A class change took runners and their neighbours together. |
| The same | 1 | 2.88 | 84 | 389 | |
| Charging a peer for the old draft and the new at once, as hosts do | 1 | 2.57 | 90 | 522 | [Bug 2530](bugs/2530-saved-drafts-stay-in-memory.md) |
| That fixed | 1; 4 | 2.53; 3.09 | 81; 97 | 418; 436 | Lab links |
| Trusting neighbours less: `near_exposure` from 0.22 to 0.5 | 1; 4 | 2.54; 3.78 | 77; 93 | 552; 656 | About even, so it is 0.3. |
| Pricing a draft by the change since the last draft | 1; 4 | 2.83; 2.93 | 81; 94 | 548; 622 | |
| `link_fill` from 0.85 to 1.05 | 1; 4 | 2.69; 3.18 | 82; 96 | 469; 604 | It is 1. |

## Each by itself

Seed 1, at dd2e05e, one run each. Differences of 0.3 points are noise.

| | Lost, % | GB: mean; worst, scaled up from four hours | Age, s | Saves' age, s: mean; p99 |
|---|--:|--:|--:|--:|
| As it is | 2.43 | 81; 213 | 423 | 6,988; 17,487 |
| The policy of 0.4.0 | 2.95 | 273; 791 | 461 | 1,311; 7,041 |
| A budget of 150 GB | 2.46 | 141; 354 | 369 | 2,058; 8,936 |
| Of 330 | 2.51 | **384**; 1,050 | 319 | 1,373; 6,802 |
| Writes never dear | 2.69 | 159; 499 | 405 | 6,564; 17,196 |
| Holders not spread by their forecast writes | 2.11 | 80; 354 | 414 | 6,901; 17,450 |
| No room kept for the largest jobs | 2.39 | 78; 207 | 438 | 7,010; 17,598 |
| No cost for evicting others' drafts | 2.55 | 84; 222 | 434 | 6,935; 17,431 |
| No early save in place of a repair | 2.43 | 80; 208 | 436 | 7,040; 17,522 |

A larger budget buys younger saves, and no less lost time, since saves take the links from drafts. The early save was deleted, and is in that commit.
Keeping room shows no gain here. It stayed for hosts with a backlog, where it is untested.

## Wrong guesses

- *Disks bind, then links.* Memory came between them. Jobs that ask for twice their state leave room for one more copy, and not for two.
- *Saving when a holder is lost spares a copy.* We expected 6 GB a day, and found none.
- *Saves before a reboot only need to start earlier.* With `restarts`, two hours around the reboot of 500 hosts went from 7.3% to 6.8%, against the server's 4.1. Allowing for the whole campus's bytes gave 6.6%, and was not kept.
  Heavy jobs' saves were still queued behind smaller ones when the hosts went off.

## Missed, and open

[The manual](figures-before-0.5.0.md#results) has the results on fresh seeds. With a backlog, one hour of the twin kept 93% of its cores at useful work.

- **A budget of 330 is passed.** Writes are then not always dear, and neighbours' bases and spares, which are not forecast, took 190 GB.
- **The reference pool gained nothing:** 0.85% on one campus, against 0.80 before and the server's 0.55. Its worst host went from 393 to 535 GB, since 330 is now the mean.
  Large transfers wait although links carry 38% of their budgets. We suspect grants that lie unused while holders read back.
- **With too little memory for drafts,** `small-whole-14` loses 4.5% against 3.2, and one save was 6.2 hours old. Its parts sum to 6.0, so that run probably began with work already lost.
- **One seed of three misses 2%,** with 2.36. Waits for a slot were 0.65 of that, after class changes. Two wrote 86 and 87 thousand million bytes a day.
- **Jobs of 0.5 GB lose over 1%.** Rates by the root of the delta do not favour them enough.
- **Nothing is saved before a class change.** Neighbours for most of the hour, and one draft to another lab just before the bell, should be the next gain. It needs a timetable.
- **An unannounced reboot or blackout of a campus would now lose 1.9 hours a job,** where it lost half an hour.
- Not run: the whole target pool, which would take some 30 core minutes an hour uncompiled; its losses by campus; *Full*; and the power-off of a lab of 300.
