# 421: heavy jobs on busy hosts are saved too seldom

State: open.

**Found by** [the journal](../the-hour.md). The first `hour-twin` collapsed as captures piled up, and on hosts that lend every core a heavy job waits over 15
minutes for a save.

**Cause.** For the part shown: the planner prices the agents' CPU in full on such hosts, and spares their disks, so it chooses a long interval.

**What was tried.**

- *The collapse was not reproduced.* A real pool of four hosts on one busy core ran 12 jobs that each rewrote 16 MB and asked for a save every second. For 210 s their saves slowed to one in 5 s, no
  job was restored, and each agent stayed between 217 and 261 MB. That shows an overloaded host slowing its saves. It does not show a machine that is out of memory, as the twin's were.
- *A longest interval of 14 minutes,* in place of 30, in the fault simulation. One job that changes 2 GB was then saved every 840 s, but three were saved every 1,580 s, since the budget for writes
  takes over. Each such job would write 205 GB a day to each holder, and owners are promised about 300 in all. So the cap passes the test and does not keep the promise, and it was not kept.

The memory beyond what was lent, the 1,961 GB a day and the campus of 7,000 hosts were not tried.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.
