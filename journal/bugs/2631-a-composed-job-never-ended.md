# 2631: a job never ended

State: partly fixed. Of two sightings, one has a likely cause, which is fixed, and one has none.

**Seen.**

- At 13289b3c, in one of 300 jobs of [drills.composed](../unchanged-programs.md#again-on-the-last-engine). Seed 2124 runs three spawned workers behind `sed`.
- In the savers' drill, with seed 474543, before 656dbae0. Under `sh -c 'timeout 1h python3 ...'`, Python wrote its result and its memory went. The job stayed for 135 more snapshots.
  Earlier, its host had been paused for 9 s during a restore or the first dump after it.

Neither job's processes were looked at.

**Tries.**

| Without a pool | Jobs | Stuck |
|---|--:|---|
| Seed 2124's script, under 637 dumps and 314 restores | 63 | None |
| The same, with its host paused at random | 294 | None, but the pause itself hung at least twice |
| `timeout 1h sleep 1`, paused whenever the engine had just started | 2,561 | One |

Most of the paused instances were lost, safely, as the engine gave up in mid-dump. Two tries on a pool of one core looked stuck, but were only starved.

**Three causes**, fixed in 656dbae0. Each has a test that forces it, and that hung before.

| Cause | Fix |
|---|---|
| After a dump, the agent walks the job's tree to wake its parked threads. A parent that was in no call runs meanwhile. If it ends, its child moves to the reaper, which the walk has passed, and sleeps for ever. In seed 2124 Python's resource tracker is such an orphan, and holds `sed`'s pipe. Found by reading. | The walk is repeated until it has met every parked thread, or 16 times, as one may have been killed. |
| A process that was killed while the agent held it stayed a traced zombie, so neither its parent nor its sandbox could end. This was the stuck try. | The agent waits for what it traces until nothing is left. |
| `local pause` timed out. The kernel had given SIGSTOP to a thread in `vfork`, whose child waited for a process 1 that was stopped already. | Each thread is signalled. One that sleeps on its way out also counts as stopped, which has no test. |

**Wrong guesses.** We had blamed the [way to start programs](../snapshot-identity.md#starting-without-tracing), in which a reading found no race, and had blamed starvation for the pause's timeout.

**Left.** The second job had no orphan. The second cause would need a kill, and none is known. Perhaps the engine took the stop of `local pause` for the job's own, and put it back after `local resume`: it is woken before the job.
The third row sought that, and did not meet it. So there is no expected failure. Next, read `/proc/PID/status` and `syscall` of a job that stays.

**Tests.** `tests/snapshot/test_letting_go.py` and `tests/runtime/test_stopping_trees.py`.
