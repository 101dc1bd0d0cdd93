# 7412: a stopping agent with many jobs misses their last saves

State: open. Found by following a sighting in independent testing of 0.5.0, when 35 of 43 jobs were saved.

**Cause.** The agent waits 20 s for all of its jobs together. Those that are not saved by then go back to their earlier checkpoints.

| Small Python jobs on one real agent, at a load of 100 to 155 on 32 cores; one run each | Saved | The stop took, s |
|---|--:|--:|
| 43 | 43 | 17 |
| 80 | 3 | 27 |
| 80, with a wait of 120 s | 80 | 77 |

## Attempt

The last row confirms the cause. It was not kept: the service is killed after 30 s, and a pool that cannot save would hold up every stop for two minutes.

**To do.** Add the time in which captures make progress, as [6802](6802-last-save-behind-a-long-check.md) adds that of checks. Most saves ended together, so finishing one job before beginning the next should help too.

**Test.** An expected failure in `tests/host/test_many_last_saves.py`.
