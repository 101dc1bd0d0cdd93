# When most of a campus vanishes

**A third to a half of the displaced jobs are stranded until a holder returns, and the uplink decides how many.** Nothing was built, as nothing that was tried pays.

## The run

`campus-stampede`, real, seed 701, with capped links: 17 of one campus's 20 hosts lose power for 90 s, under unchanged jobs of 26 MB. The other campus has a free slot for each.

| Of 18 displaced jobs | |
|---|---|
| Running again | A median of 8.5 s |
| Stranded | 6, for about 100 s each. Five were the campus's jobs that rewrite all their state. |
| Answers | All right |

At 680a122e, with seed 482548, 7 of 16 were stranded for 92 s. Five more waited as long for a slot, so the median was 96 s. All 36 answers were right.

## Why

With 85% gone, a job loses both holders 72 times in 100. A third copy on the campus would make that 61. Only a replica on another campus helps, and only if it is of the saved checkpoint (P2).

Replicas get a quarter of the uplink, cheapest first. In the run that was 3 MB/s for the 100 s since the first saves, which is eleven or twelve copies. The stranded jobs were among the dearest.

At full size the limit is keeping them current. On the week's twin, simulated for eight hours with seed 401 and no timetable, beacon then lost 85% of its hosts:

| Share of the uplink's budget | Jobs with a current replica | With a stale one | Stranded after a minute |
|---|--:|--:|--:|
| 0.5, as built | 48 of 286 | 4 | 118 of 235 |
| 1.0, with `spare_share` at 0.9 | 90 of 372 | 4 | 160 of 319 |

The two runs put different numbers of jobs on that campus, so they are a rough comparison.

## Options

| Option | Verdict |
|---|---|
| Give replicas the whole budget | It covers 24% of jobs in place of 17, and stranded a half either way. Restores and results need that room. |
| Refresh a replica with the save, and not after it | At most the 1% of jobs whose replica is stale |
| One of the two holders on another campus | Every save would cross the uplink, which carries a quarter of them at best. |
| Go on from an older copy, or from the inputs | P2 forbids it. |

A stranded job loses no saved work. It waits, and names the hosts that it waits for.
