# 4406: planned stops lost work

State: fixed.

**Found by** independent testing of campuses.

**Cause.** A first replica put saves off even while the agent was stopping, and so did a move. The last save before `closes` was timed by the host's and the lab's links, without the uplink.

**Fix.** `stops_soon` calls off a move and overrides the replica when the host stops lending or a time limit is near. `_save_before` uses every link on the way to the holders.

**Test.** `test_site_planned_stops.py`: a stop during a move, a stop behind a first replica, and a closing behind a thin uplink.

**Cost.** Last saves across an uplink come earlier, and no move is made shortly before a time limit.

**A second attempt.** The script failed again, three times of three, after later changes. The job's own crossing of the uplink counted both by itself and, with a margin, as part of the crowd. So a save from 127 s before the closing passed for the last, where 71 s would do. It now counts once, and the test allows 100 s at risk in place of 300.

**Two leads that showed nothing** in the simulation, and are now in `test_site_last_chances.py`. Saves before `restarts` come in time behind a relay and on thin lab links. A drain waits at most four minutes for a job that is about to reach its time limit.

A miss on a busy machine led to [8301](8301-a-grown-job-misses-its-last-save.md).
