# 7412: a stopping agent with many jobs misses their last saves

State: fixed, and [in a machine's shutdown](../reboots.md) too since 0.6.0. Found by following a sighting in independent testing of 0.5.0, when 35 of 43 jobs were saved.

**Cause.** The agent waited 20 s for all of its jobs together. Those that were not saved by then went back to their earlier checkpoints.

| Small Python jobs on one real agent, at a load of 100 to 155 on 32 cores; one run each | Saved | The stop took, s |
|---|--:|--:|
| 43 | 43 | 17 |
| 80 | 3 | 27 |
| 80, with a wait of 120 s | 80 | 77 |

## Attempt

The last row confirms the cause. It was not kept: the service is killed after 30 s, and a pool that cannot save would hold up every stop for two minutes.

## Fix

The 20 s begin anew whenever a job first offers, is captured or ends a transfer, and when it leaves. Each counts once, so a pool that cannot save holds a stop up only for 20 s after the last of them.
The most is ten minutes, and systemd is asked for the time, as for [6802](6802-last-save-behind-a-long-check.md). An owner's shutdown still waits only 20 s.

| 60 jobs, with their agent on one core, at a load of 170 to 190 on 32 cores; one run each | Saved | The stop took, s |
|---|--:|--:|
| Before | 20 | 23 |
| After | 60 | 73 |

**Cost.** A stop takes as long as its saves.

**Test.** `tests/host/test_departure.py`, and `python -m drills.bench.reboot`.
