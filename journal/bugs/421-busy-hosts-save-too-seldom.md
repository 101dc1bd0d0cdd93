# 421: heavy jobs on busy hosts are saved too seldom

State: open.

**Found by** [the journal](../the-hour.md). The first `hour-twin` collapsed as captures piled up, and on hosts that lend every core a heavy job waits over 15
minutes for a save.

**Cause.** For the part shown: the planner prices the agents' CPU in full on such hosts, and spares their disks, so it chooses a long interval.

**What was tried.** Only that part was reproduced, in the fault simulation, with a job that changes 2 GB between saves and no `checkpoint_every`. The collapse,
the memory beyond what was lent, the 1,961 GB a day and the campus of 7,000 hosts were not tried. Nor was a fix.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.
