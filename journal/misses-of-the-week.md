# Each simulated target, and why it is missed

**The week's twin meets its 3%. Most other rows are missed, and most misses come from one thing: a large job's copy takes minutes on its lab's link.**
All figures are simulated, on twins of about 100 hosts. No week has been run at full size.

## The runs

- **The week,** on seeds 99301 to 99303, at 8f5ffb14 (old) and 530d306a (new), in turn. Each was cut into 31 slices with four hours of warm-up. A limit on time cut the busiest slices short, which flatters both: old has 126, 161 and 164 of the 168 hours, and new 152, 160 and 163. So the first seed's two runs do not compare.
- **The target pool,** whole days on seeds 99201 to 99203, at 5741df3d.
- **55 hours of weekdays in one piece,** on seed 99101 at 8f5ffb14, with each job followed that started over, was stranded or repeated over 25 minutes. Causes by size of job are from this.

Rows marked * are from [the runs before](pacing-by-setbacks.md#on-fresh-seeds), and were not repeated.

| Row | Figure | Target | Cause of the miss, in points |
|---|---|---|---|
| The week, % | 2.48; 2.58; 2.06. Old: 2.20; 2.65; 2.12. The server*: 4.7 to 5.0 | 3 | Met |
| Jobs that start over | **3; 4; 5** | 0 | None had a save, or over 184 s of work ([9722](bugs/9722-young-jobs-start-over.md)). Four had been on a host that paused. |
| Abrupt, % | **1.41; 1.53; 1.29** | 1.2 | Repeated work is 0.8 to 1.0, from drafts that are 6 minutes old. CPU is 0.24 to 0.29. |
| Its jobs of 8 GB | **3.6; 5.8; 3.8** | 3 | Their drafts are 21 minutes old in the week, against 2.5 for the smallest, as a lab's link is shared by size. |
| Mixed, % | **0.76; 0.85; 0.64** | 0.6 | CPU 0.20 to 0.25, queues of last captures 0.15 to 0.24, and repeated work 0.12 to 0.21 |
| The week's jobs of 8 GB, % | 8.4; 8.2; 6.4 | | Of 11.4 on those weekdays, 3.9 was room, 3.5 links and 2.9 repeated work. Classes caused 7.8 of it ([9724](bugs/9724-a-last-capture-expires-in-a-queue.md)). |
| The reboot, points a day | 0.39; 0.40; 0.31 | 0.4 | Met, barely |
| Saves' age: mean; p99 | **46 to 47 minutes; 3.8 hours.** On the target pool, **56 to 62; 4.2 to 4.4** | 45; 2.5 | The budget of writes puts off large saves: 30 minutes for 0.1 GB, and 102 for 8. Younger ones [pass the owners' budget](pacing-by-setbacks.md#tried-and-not-kept). |
| GB a host a day | **76 to 78.** Abrupt **70 to 73,** mixed **65 to 67,** and the worst host 116 to **145** | 60; 120 | Of 71 on those weekdays, 22 were ordinary saves. The rest goes with starting and moving: 21 for first saves and trials' saves, 12.5 for restores, 7 for repairs, and 8 for overflow, drafts, parking and spares. |
| A lab of 300 loses power* | 8 to 19 s; **87** to 99% | 20; 95 | The one seed's miss was not traced |
| Goodput with a backlog* | 97% | 96 | Met |
| Hours with a campus over 15 points from the pool's busy share | **30; 29; 22,** of about 160 | 0 | In two thirds of them, a class or a power cut had taken over 35% of some campus's slots. Its jobs crowd onto the rest, since an uplink carries few, and only new jobs even that out. In the followed hours, the others came just after such an hour. |
| Stranded under churn, of about 3,400 | **1; 2; 7** | 1 in 10,000 | Not traced. The followed hours had none in 1,165, and the target pool none in 3,262. |
| Stranded at classes, of about 2,500 | 0; 0; **28** | 1 in 1,000 | 19 were still waiting when their campus lost power, as were all 12 in the followed hours. The other 9 were not traced. |
| A link's worst ten seconds, % of its budget | Uplinks 95; 95; **148.** Labs 90; **102;** 92 | 100 | Not traced. The old code reached 116. |

## What the fixes gained

| Hours of work repeated, on the two seeds that compare | Old | New |
|---|---|---|
| After the reboot | 42; 29 | 29; 4 |
| After classes | 51; 35 | 63; 48 |

The first is what [9721](bugs/9721-a-pause-drops-a-trial.md) should gain. The second is worse by 0.02 points, which was not traced. The controller's order of work changed between the two as well, so neither is one change's alone.

**The 196 refusals of seed 88301** were replayed at f6349f5e. A long trial's host paused for 38 s, a rescue of its draft began, and that draft was then named again every second. That is the last fault in [trials](trials.md#a-cut-off-campus-again), which 2795cfa2 had mended. The same hours at 8f5ffb14 have no refusal.
