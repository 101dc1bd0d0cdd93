# What is left of the teaching week's lost time

**The pool saved as if every departure cost a job its work, and most no longer do.** Mending that took two fifths off what saving costs jobs in CPU and pauses.
Room, the largest part, is near the least that the twin's CPU classes allow. All figures are simulated.

## The measure first

| Fault in the simulator | Mended |
|---|---|
| A restore that awaited its copy left an empty shelf, and five of six runs crashed | It leaves none |
| A save with 1% changed cost 1.0 CPU s, where [1.7 to 2.5 are measured](real-programs-benchmark.md#051-beside-060) | 0.6 s more for each GB of state, and 1 less for each changed. That save now costs 1.7 s, and the other three programs 8.7, 10.4 and 10.4 s a GB, all within their ranges. |
| A capture that overflowed was written unpacked, and packed for nothing | It is packed in the pause, and written so. That halves its writes. |
| Books that opened or closed on a bell took every halted job's work for lost | Its work stands while its host has it |

Pauses (0.25 to 0.40 s) and restores (1 s a GB) matched already. PyTorch's restore of 2.4 to 5.1 s is not charged.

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
