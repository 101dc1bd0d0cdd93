# Power-offs: three labs, a reboot, and class changes

Each figure is one simulated campus of the reference pool, alone and so without replicas, which takes a minute. Three labs of 100 go off after 95 minutes. The campus of 1,000 is the hard one,
because most of its free slots are in one lab of 300, behind one link.

## Running again

Jobs were spread so as to load labs' links equally. That filled the small labs, so their holders had no slot, and the free slots were in the labs that went off.

| Campus of 1,000, seed 1: median; p99 | |
|---|--:|
| Before | 33; 401 s |
| **A lab also costs in proportion to its busy slots** | **8; 176 s** |
| Three times that cost | 7; 239 s |
| Its fourth power | 11; 288 s |
| Free holders in any lab, however strained | 42; 510 s |

**The p99 misses 120 s there.** Nearly half of its 150 displaced jobs must run in the large lab, and only about 20 have a copy there. Each more takes 11 s of its link.

## Two labs again

About 310 jobs each need a copy of 3 GB, and the 12 links that are left carry 3.4 GB/s. With the restores' own copies that is a floor of about 330 s, so no order of transfers could meet 300.

| Campus of 1,000: p95, seeds 1 and 2 | |
|---|--:|
| Before | 547, 512 s |
| Repairs weigh as restores, and other bands keep 3% | 518 s |
| Repair while a draft waits, and rank a repair onto an old copy by its delta | 459, 484 s |
| A *spare* alone: one old copy in a third lab, for large jobs that change little | 464, 434 s |
| **Both** | **329, 297 s** |

A spare is sent once, so it costs 3 GB a job. On five seeds of the small pool it changed lost time by -0.027 to +0.021 points, with a mean of +0.005. Our first guess put spares on free hosts, as holders are. They pushed current copies out of the
page cache there, and the median restore went from 7 s to 10 to 13. On busy hosts it is 7 s again. With lab links of 1 Gbit/s they lost 1.56% against 1.18, so none is sent there.

| At 20db5c4, on fresh seeds 31 and 32 | Running again: median; p99 | Two labs again, p95 | Stranded |
|---|--:|--:|--:|
| Campus of 1,400 | 10; 130, 13; 101 s | 205, 187 s | 0, 0 of 143 |
| Of 1,000 | 34; 225, 31; 172 s | 341, 307 s | 1, 3 of about 150 |
| Of 750 | 9; 134, 7; 90 s | 233, 222 s | 1, 4 of about 120 |
| Of 1,000, with the shared power declared (seed 31) | 21; 164 s | 281 s | 0 of 150 |

That is worse than the seeds that we tuned on. A median jumps from about 8 s to about 32 once over half of the jobs must fetch a copy, and the hard campus is near that edge.

## A reboot

Three minutes off, and a start, cost 0.24 points a day. The rest is work that only drafts held, which die with their hosts' memory.

| Campus of 750, seed 1 | Mean work redone | Points a day |
|---|--:|--:|
| Unannounced | 294 s | 0.60 |
| The same, with the interval capped at 10 minutes, which the budget for writes overrides | 294 s | 0.60 |
| **With the time given as every lab's `closes`** | **82 s** | **0.35** |

So *Reboot* misses 0.6% in all, and will while the reference pool itself loses over 0.25. Writing drafts to disk at an orderly shutdown was not built. The variant cuts the power.

## Class changes

A job that loses its runner to a class change loses both holders with a chance of 2.2 in 1,000, wherever they are. Only a third current copy lowers that, to 0.1.

| A third current copy for | In 1,000, worked out | Price |
|---|--:|---|
| **The fifth of jobs with a replica** | **1.8** | |
| Every light job, by keeping its spare current | 1.3 | Half as much again is sent and written for each of their saves |
| Light and medium jobs (`experiments.policies current-spares`) | 0.6 | Likewise |

**The target of 1 is missed, by choice.** Those strandings are two jobs a day in a pool of 2,000, for about 20 minutes each, or 0.002 points. Keeping spares current cost 0.004 points of CPU alone.

## A loop

One run in 108 never ended. A holder with a free slot was chosen, was then swapped for one behind a shorter queue, and was chosen again. That wrote nothing
until seven hosts had the checkpoint, one more than a record lists. Then each swap changed the list, and each write brought the next swap.
Hosts that are listed now stay listed, and a copy that nothing waits for is not redirected.
