# What is left of the teaching week's lost time

**The pool saved as if every departure cost a job its work, and most no longer do.** Mending that took two fifths off what saving costs jobs in CPU and pauses.
The week's twin loses 2.3 to 2.5% on fresh seeds, half of what the server does. Room, the largest part, is near the least that the twin's CPU classes allow. All figures are simulated.

## The measure first

| Fault in the simulator | Mended |
|---|---|
| A restore that awaited its copy left an empty shelf, and five of six runs crashed | It leaves none |
| A save with 1% changed cost 1.0 CPU s, where [1.7 to 2.5 are measured](real-programs-benchmark.md#051-beside-060) | 0.6 s more for each GB of state, and 1 less for each changed. That save now costs 1.7 s, and the other three programs 8.7, 10.4 and 10.4 s a GB, all within their ranges. |
| A capture that overflowed was written unpacked, and packed for nothing | It is packed in the pause, and written so. That halves its writes. |
| Books that opened or closed on a bell took every halted job's work for lost | Its work stands while its host has it |

Pauses (0.25 to 0.40 s) and restores (1 s a GB) matched already. PyTorch's restore of 2.4 to 5.1 s is not charged.
Every figure here has those costs. [Saves then got cheaper](cost-of-a-save.md), and the simulator now charges 6.6, 8.2 and 8.3 s a GB, and 1.4 s for the small save. Nothing was run again, and the planner's prices were left.

## Where each point goes, and the least that it could be

Each job that stood still was sampled every 5 s for what its controller was doing, and whether any host of its class could have taken it.

| Part | Why | The least, in points of a week |
|---|---|---|
| Room | In eight tenths of that time no host of the job's class on its campus had both the cores and the memory in use. The rest was margins, and cores kept for larger jobs. | 0.8 to 1.4, counted by cores, for the best fixed split of the load among campuses and classes on twelve seeds. With one class it is 0.1 to 0.6. The pool does better by moving small jobs across uplinks, and since jobs of one core go first. |
| Links | The reboot's three minutes are booked here. A class sends 45 last captures through one lab's link, which takes nine minutes in all. | 0.21 for the reboot, and about 0.15 for classes if the smallest goes first |
| Stranded | A fifth of the jobs are on the campus that loses power. Its uplink needs nine hours for one copy of each. | 0.23, less the quarter of them that are small enough for replicas |
| CPU and pauses | 15 drafts an hour, at 9 CPU s a GB, on hosts that often have under two cores to spare | About 0.1, if every host had two |
| Redone | The power cut takes the drafts too, so its jobs go back to saves that are an hour old | 0.1 for that, and 0.1 for abrupt churn |

**The worst jobs** are large, and their class has lost most of its room. The queue serves small ones first, and no uplink can carry 4 GB within a class, so they wait for all of it.
On the abrupt target pool the worst lose a draft with its runner, or had none for want of memory, and go back up to five hours. That is a quarter to a half of all work redone there.

## The changes

| Change | What was wrong |
|---|---|
| **The hazard counts only setbacks** | Pauses and reclaims were nine tenths of it in the week. A reclaim now counts as often as recent jobs left no last capture, and at least a tenth. The forecast of writes still counts every loss. |
| **Plans price packing** | A draft was taken to cost its runner 0.8 s a GB on the wire. It costs about 8. |
| **A CPU class's room is counted in cores** too, with half of the labs that close | Slots hid a third of the load. A class is taken to empty 75% of a lab, not 60. |
| **An erased lab costs 600 s a GB,** not 1,500 | That weight had been tuned on the reboot alone. It filled one class of the largest campus to 80%, and a job can never change class. |
| **A queued restore of a draft changes labs,** as one of a saved checkpoint did | Jobs waited 35 minutes for a thin link while other labs had room. A holder whose copy is mostly stale no longer counts as near. |

Each was taken out in turn from a build that had all, with the erased weight at 300, a class at 90%, and five options of the next table. The week's rows are ten weekdays from 8:00, on seeds 701 to 711, cut short at 64 to 76 hours in all.
The target pool's are ten afternoon hours on seeds 701 and 702, as the sum of their parts, without hosts' pauses. **Like runs differ by 0.3 points,** through a few large jobs, so the last column is the firmer evidence.

| Lost, % | Class hours | The 2.5 h of the reboot | Abrupt | Mixed | The part that it changes |
|---|--:|--:|--:|--:|---|
| Before | 3.99 | 4.91 | 2.45 | 1.42 | |
| All | 3.65 | 4.22 | 2.35 | 0.88 | |
| Without the first two | 3.49 | 4.80 | 2.28 | 1.15 | CPU and pauses: 0.46 against 0.28 in class hours, and 0.59 against 0.36 when mixed. Overflow: 12 GB a day against 7. |
| Without the next two | 3.89 | 3.88 | 2.46 | 0.95 | Room: 1.93 against 1.69 |
| Without the last, and the two options for links | 3.30 | 4.96 | 2.25 | 1.19 | Restoring and links: 3.27 against 2.90 at the reboot, 0.56 against 0.41 when mixed, and nothing in class hours |
| All, with erased labs at 800 | 3.35 | 4.09 | | | Room: 1.55 |

## On fresh seeds

Seeds 88301 to 88303. Old is f1e9e2f3 with the mended simulator, and new is f6349f5e. Each week was cut into 32 slices of 4 to 7 hours, each with four hours of warm-up, which flatters the oldest saves.
**A limit on time cut the slowest slices short.** Old has 158, 152 and 158 of its 168 hours, and new 160, 167 and 167. Old's third seed lost most of its campus's power cut that way, so the gain is not exact. The server ran whole weeks.

| The week | Old | New | Server | Target |
|---|---|---|---|---|
| Lost, % | 2.64; 2.54; 2.32 | 2.43; 2.46; 2.27 | 4.67; 4.84; 4.97 | 3, and a third less |
| CPU and pauses | 0.43; 0.43; 0.42 | 0.26; 0.26; 0.25 | 0.30; 0.29; 0.30 | |
| Room | 0.91; 1.09; 1.05 | 0.84; 1.07; 0.97 | 1.78; 1.85; 1.94 | |
| Links | 0.67; 0.67; 0.61 | 0.66; 0.65; 0.63 | | |
| Redone | 0.36; 0.39; 0.38 | 0.39; 0.39; 0.38 | 1.83; 1.96; 1.92 | |
| The reboot, in all parts | 0.34; 0.38; 0.33 | 0.39; 0.40; 0.37 | 0.99 | 0.4 |
| Jobs of 8 GB, % | 7.3; 6.8; 7.9 | 6.8; 8.0; 7.1 | 9.7; 9.4; 12.4 | |
| Jobs that started over | 3; 9; 5 | **2; 3; 7** | 102; 127; 117 | 0 |
| The most work that one of those lost, s | 685; 288; 378 | 68; 58; 50 | | |
| Saves' age, minutes; p99, hours | 43 to 44; 3.6 to 3.7 | **45 to 46; 3.7 to 3.9** | | 45; 2.5 |
| GB a host a day | 81; 79; 79 | **76; 75; 75** | 133; 131; 132 | 60 |
| Stranded under churn, of about 3,100 | 5; 7; 4 | **5; 8; 6** | 1; 2; 0 | 1 in 10,000 |
| At classes, of about 2,500 | 15; 22; 14 | **8; 26; 8** | 0 | 1 in 1,000 |
| Hours with a campus over 15 points from the pool's busy share, % | 16; 12; 12 | **21; 17; 15** | | 0 |
| An uplink's worst ten seconds, % of its budget | 148; 96; 116 | 90; 90; 96 | | 100 |

So the gain that holds is the 0.17 points of CPU and pauses. That in room is within the noise, and the reboot costs 0.04 more. The median hour's widest gap between campuses is 5 to 7 points, and the worst 34 to 311, which was not traced.
Slices so short say nothing of the worst host's writes in a day. The stranded restores were not traced either.
In one slice of new's first seed, the broker again and again refused two jobs' changes as *not the next checkpoint*. It is the slice of the campus's power cut, and shows again at f6349f5e from hour 56 to 60, after four of warm-up: 196 times for each.
Both jobs had resumed on another campus, and were being rescued for 40 s just as their own came back. [It has since been traced](misses-of-the-week.md#what-the-fixes-gained).

| The target pool's twin, whole days | Old | New | Target |
|---|---|---|---|
| Abrupt, lost % | 1.51; 1.66; 1.27 | **1.26; 1.44;** 1.04 | 1.2 |
| Its jobs of 8 GB | 4.8 | **3.1** | 3 |
| Mixed | 0.95; 0.95; 0.70 | **0.74; 0.83;** 0.60 | 0.6 |
| GB a day, mean and worst: abrupt; mixed | 74, 128; 71, 131 | **72,** 120; **66, 129** | 60, 120 |
| Stranded, of 4,700 restores | 0 | 0 | |

When a lab of 300 lost power, on an eighth of its campus, the median job was down for 19, 8 and 12 s, and **87,** 99 and 99% ran within five minutes.
Under a backlog, goodput was 97.2% over four hours of two seeds. Neither was run on the old code, and trials came after [their last figures](sharing-hosts.md), so neither gain is these changes' alone.

**What stands in the way.** On the mixed pool, 0.27 of 0.73 points is CPU. Weighing labs' links leaves some labs 90% full and others 55%, and a job on a full host pays for all that its agent does.
On the abrupt one, 0.70 of 1.25 is work redone, from drafts that lab links keep six minutes old.

## Tried, and not kept

| Option | Result |
|---|---|
| Sharing cores after any loss | 3.65 in class hours, as without, and 5.81 against 4.22 at the reboot. A wait becomes a slowdown of the same size. |
| A last capture with no host to go to waits behind other restores | It was in the build above. Work redone rose from 0.40 to 0.44 or more in every run that had it, as such captures ran out of time. |
| Restores weighted 4,096, not 256, and other transfers keep a quarter of their link, not half | Also in that build, so the last change's gain is not known by itself. A tiny save then waits behind them, and a first save waited over 130 s in crowded seed 36004126. |
| No memory kept for a guest's captures, if it has no slot | Likewise. Keeping it gave 1.87 against 2.35 when abrupt, and 0.89 against 0.88 when mixed. |
| Drafts go to labs that could resume them | Likewise. Without it, 2.13 and 0.94. |
| A host's last core costs 1,500 s, not 450 | CPU stayed at 0.22 |
| A job's weight on its lab's link counts a third as much | 2.35 and 0.86, as without |
| Drafts that overflow to the disk, as often as a quarter of the budget allows | 2.69 against 2.40, abrupt |
| Saves at least every 2.3 hours, not 5 | Over one evening their age fell from 51 minutes (p99: 3.9 hours) to 44 (2.3), which meets that target. Writes rose from 79 to 91 GB a day, past the owners' budget of 86. |

**Young saves and 60 GB a day exclude each other here** (calculated). A host has 4.25 jobs of 0.6 GB packed, and each job changes hosts three times a day. That is written three times: on the new runner and on two holders.
With first saves, parking and lost holders, 45 GB a day are spent before any ordinary save, and a mean age of 45 minutes takes about 30 more.

## Found on the way

- **The link scheduler could pass a budget by 8 KB/s.** A victim that fell to a trickle on one link left its band on the next, which then had less to give. Two seeds of its property test showed that once the floors changed.
- **Last saves could chase each other.** Each made the next delta smaller, and so its time later. One job was saved five times in a minute before a restart. They are now 15 s apart at least, unless the job has grown.

## Wrong guesses

- That avoiding erased labs cost nothing. It had been checked on two hours of one seed.
- That room was a matter of balance. About a sixth of it was. The rest needs [a common class](common-cpu-class.md), or jobs of several cores to give way at the bell, which would move the loss and not lessen it.
- That pauses should leave the forecast of writes too. Saves then took 103 GB a day on the abrupt pool, since a pause does start trials and replace holders.
