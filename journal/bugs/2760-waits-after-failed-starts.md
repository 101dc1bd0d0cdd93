# 2760: failed starts make a job wait, or go back and forth

State: open. Nothing is lost.

**Found by** [10,000 fresh seeds](../fault-simulation.md#ten-thousand-seeds-for-050) at df1c768e. All three had `--networks --snapshots --streams --crowd`.

| Seed | What happens | Cause |
|---|---|---|
| 60006015 | A job leaves a closing lab for a host on another campus that fails every restore. It is restored in the closing lab, and leaves again: 13 starts in 3 s. | Read from the code: a controller forgets a job's failures when it leaves the campus, and recalls failed restores from the record only when it sees one itself. |
| 60007813 | A job has failed nine times in the only lab that can resume it, and keeps off that lab for over four minutes. | The back-off doubles with each failure. The record's list of them was empty by then, so the check allowed no wait. Which of the two should give way is not decided. |
| 60005211 | No job of an array can start. One of them waits over 130 s for its first try, beside a host that is mostly idle. | Its seven siblings try that host in turn, count as restores, and leave the campus no opening that lasts. |

**Test.** None yet, as they were found after the code of 0.5.0 was frozen. Replay one with `python -m drills.chaos --trace`, its seed and those options.
