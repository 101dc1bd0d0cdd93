# 2631: a job never ended

State: fixed. Each of two sightings has a likely cause, which was forced and then fixed.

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

**A fourth cause.** CRIU takes any stop that it finds for the job's own. It repeats that stop as it lets go, and at each restore. So it must stop before the job does, and wake after it.

| Pause | Who could stay stopped | Fix |
|---|---|---|
| `local pause` goes level by level, and wakes in reverse | The reaper, which is the engine's elder sibling | When the engine ends, process 1 continues a reaper that has stopped or is about to. That mends stored snapshots too. |
| The drills went depth first | Any process of the job | They go level by level. |

We forced that order on the reaper. The program printed its result and became a zombie, more snapshots succeeded, and the job did not end, nor did a restored one. The second sighting looked so from outside.
A stop that was forced on the command stayed too. Any SIGCONT but those of `wake` loses the instance ([202](202-pause-changes-a-call.md)), so only local pools and drills were exposed.
Losing the instance at each pause that meets a dump would also do, but most such pauses are harmless.

A first fix waited for SIGCHLD, and its test hung in a few runs of a hundred: after a restore, process 1 gets none for stops.
With that one, none of 202 pauses that were aimed at dumps left a process stopped, and 45 cost the instance. That says little, as one of 450 did before.

**Left.** Signals take time, so the engine might still see a process stop during its own last call. That was not seen.

**Tests.** `tests/snapshot/test_letting_go.py`, `tests/drills/test_node_process.py` and `tests/runtime/test_stopping_trees.py`.
