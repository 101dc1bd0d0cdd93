# 421: heavy jobs on busy hosts are saved too seldom

State: open only where no host has the memory for a draft.

**Found by** [the journal](../the-hour.md). The first `hour-twin` collapsed as captures piled up, and on hosts that lend every core a heavy job waits over 15
minutes for a save.

**Cause.** For the part shown: the planner prices the agents' CPU in full on such hosts, and spares their disks, so it chooses a long interval.

**What was tried.**

- *The collapse was not reproduced.* A real pool of four hosts on one busy core ran 12 jobs that each rewrote 16 MB and asked for a save every second. For 210 s their saves slowed to one in 5 s, no
  job was restored, and each agent stayed between 217 and 261 MB. That shows an overloaded host slowing its saves. It does not show a machine that is out of memory, as the twin's were.
- *A longest interval of 14 minutes,* in place of 30, in the fault simulation. One job that changes 2 GB was then saved every 840 s, but three were saved every 1,580 s, since the budget for writes
  takes over. Each such job would write 205 GB a day to each holder, and owners are promised about 300 in all. So the cap passes the test and does not keep the promise, and it was not kept.

The memory beyond what was lent, the 1,961 GB a day and the campus of 7,000 hosts were not tried.

**Since drafts and the cheaper data path,** the same job of 2 GB, among hosts that lend every core, has a draft every 654 s if one of them has the memory. With none, it is saved every 2,109 s, which is all that 80 GB a day allow.
With that budget lifted it is 927 s, the interval that loses least. So the CPU no longer decides it. A `checkpoint_every` is kept in either case.

**Tests.** In `tests/site/test_site_planned_stops.py`, and an expected failure in `tests/site/test_site_open_bugs.py`.

**A cap that outranks the budget** was built too, and not kept. That test's job was then saved every 800 s in place of 2,110, which is 211 GiB a day on each holder in place of 80.
With no memory, each protected state must reach some disk. Even one copy every 15 minutes is 188 GiB a day, and the job's two peers allow 160 together. So no plan keeps both the quarter of an hour and the budget there.
