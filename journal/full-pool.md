# The target pool at full size

**The problem.** [The budget for writes](write-budget.md) was tuned on a twin of 93 hosts. The pool of 4,000 had never been run. All figures are simulated, and *age* is the mean work that is in neither a save nor a draft.

## Making it run

The simulator no longer compiled, and its first class change [all but stopped a controller](bugs/2691-a-long-queue-for-slots-takes-a-core.md). After that the profile was flat: a capture is 10,700 calls and 12 looks at its job, and no function has 3% by itself.
So nothing was made faster. A slice may now be of one campus, with the others' hosts off, and a long warm-up takes a quarter of the captures. The largest campus still needs 8 minutes to warm up, and 4 or 5 for each hour.

Running campuses alone costs the server 0.19 points: 2.05% against 1.86 on the same day. One run of all six together, before the last tuning and with the old costs, lost 2.9% from 9:00 to 10:30, in which class changes hit 3,031 jobs.
Its age was 428 s, as in the runs by campus, and the broker gave each campus within a tenth of the jobs that we assume.

## Each change

| Change | Where | Before | After |
|---|---|--:|--:|
| [Free a link while its holder reads back](bugs/2690-links-kept-while-holders-read-back.md) | `reference`, 750 hosts, 7 to 12:30 | 0.70%; age 192 s | 0.58%; 88 s |
| | `full`, 500 hosts | 3.84%; 480 s | 2.88%; 110 s |
| Keep room in each CPU class | `target`, 500 hosts, 8 to 10:45, three seeds: waiting for a slot | 0.82; 0.41; 2.27 points | 0.49; 0.29; 1.65 |
| 2.5 times that weight; it is now twice | The third seed: the mean wait of a displaced job | 583 s | 480 s |
| A lab's link counts three times as much, no neighbours behind a relay, and small restores first, together | 750 hosts; 1,000 hosts: age | 618; 1,245 s | 391; 764 s |
| The link's weight alone | 500 hosts | 266 s | 265 s. It is kept for labs of 300, where it was not run alone. |
| The last cores cost 450 s, and not 200 | 750 hosts: CPU, at the old cost of watching | 0.46 points | 0.33 |
| A last save goes ahead of others, and allows for two hops | `reboot`, 500 hosts: work redone | 399 s | 182 with the first change and the priority; 160 with all |

**Room in a class.** A class takes 60% of a lab, and hosts return after an hour on average. So the last displaced job waits for the logarithm of that loss over the free room of its CPU class, in hours. A new job pays that, by its size.
Large jobs then go to the classes of one lab, and small ones stay out. That is right, since one large job that waits leaves room for seven.

**Costs.** They are fitted to provisional figures of the new data path: 1.1 CPU s a changed GB on the runner, 1.4 and 0.9 on the holders, and 0.12 to read back. It was later measured at 1.3 to 1.9 times that.
At 1.9, the server's pauses and CPU went from 0.224 to 0.238 points, and the twin's were 0.20, as before. That day of the twin went from 1.92 to 2.32% all the same, by chance in its waits, which shows how little one such day says.
An agent with two sleeping jobs of 1,000 MiB took 0.24% of a core in one run. So watching costs 0.15% a job, and 0.1% a GB as a margin, where we had guessed 0.6.

## No gain

| Tried | Result |
|---|---|
| Three times the least share of writes for saves | Saves' age from 7,200 to 4,800 s, for 16 GB a day |
| `link_fill` of 0.85, 0.9 or 1.15 | Ages 6 to 11% higher |
| Avoiding peers with little memory; narrower bands; a higher price on full labs | Ages 2 to 9% higher |
| Writes always dear: no spares, swaps or neighbours' bases | Equal on `reference` and `full`, with 8 to 22% fewer bytes. They could probably go, but power-offs were not run without them. |

**A timetable was not built.** Both labs of 300 accept no connections, so a draft to a neighbour would cross the relay. In the other labs we calculate 0.1 points from neighbours between bells, and 0.1 from timing drafts to end at the bell.
**Our wrong guess** was that large jobs belong out of the labs of 300. A link is paid by the root of a delta, so while memory is short they are the cheapest way to use that memory.

## The last run

It was of 7035a488, on seed 9101, from 6:00 for a day, in 45 slices with five hours of warm-up. Bells were a second late, so that each fell inside a slice. Slices were stopped after 14 minutes, and two had not begun to count.
So 21 of the pool's 24 hours were run, and lost **1.40%**: redone work 0.88, pauses and CPU 0.21, slots 0.12, restores 0.07 and the rest 0.12.
**That figure flatters.** The missing hours are the dear ones: 10:30 to 18:00 on the campus of 1,000, and about three such hours on that of 750. They hold two fifths of the restores after class changes.
Charging those what the others cost gives 1.7%, and twice that 1.9. The policy of 0.4.0 (e6b815bf, at these costs) did not get through a warm-up of the reference pool in that time, so it was run only on small pools. Its three days of the twin were cut to 67 hours in all, and wrote 215 GB a day.

## Missed, and open

- **The lab of 300 that stays open is unstable.** Its campus's age went from 440 to 1,350 s between slices. The broker shares jobs out by slots, and should count that lab for less.
- **Writes are 88 to 96 thousand million bytes,** and the twin's worst host 172. First copies, repairs and restores take 49, saves that the six hours force and others 22, and saved drafts 11. Restoring from memory would spare 10.
- **A save was 7 hours old.** A draft is now saved ahead of others at 5.25 hours, which did not end that. We have not found why.
- **A class change costs a job 400 s of waiting and 720 of work.** In 6% of cases it takes the draft's peer too, and the save is two hours old.
- **A lab of 300 that loses power** has its jobs back in a median of 324 s, against a target of 20. Drafts are saved first, and the campus had no room for a tenth.
- **`reboot` costs 388 s a job,** of which 180 are the reboot. **`small-whole`** has no memory for drafts or for its fourth directory. The server's directories are always in memory.
