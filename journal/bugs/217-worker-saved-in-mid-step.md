# 217: a worker was saved in mid-step

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: open in part. The last section is the latest.

**Found by** independent testing of the runtime. Lines appeared twice after a restore.

| Cause | Fix |
|---|---|
| An idle worker woke before the freeze. | Its counters, children and call are compared on the frozen job, which is thawed and awaited again if they differ. |
| A worker in the main shell was an ancestor, and so not awaited. | An offer through `cat` or a command in the foreground is the shell's own. An ancestor that has offered beside the offerer is a worker. |
| Any blocked read or lock passed for idle. | An idle worker must have written nothing since its own last offer. |
| Threads were not workers. | `tidepool.guest` names its thread. For other programs the host sees which thread waits for the answer. |

A pool's worker has always written its result since its offer. It is excused if that was its only write, or if nobody is left at work who could give it a task.

**Wrong guesses.** Allowing one byte for the offer itself let a worker that printed one byte pass, so the host now reads the counters once the thread waits. Bash does not make a function in the background
ignore SIGINT, so that sign of `&` is used only for commands. Pool workers close their queue's writing end, so a queue cannot be known by that. A sleep that a freeze has interrupted shows as
`restart_syscall`, which passed for a wait for a child.

**Open.** A worker that has never offered is awaited for only 3 s. After that it cannot be told from an MPI rank that waits at a barrier, or from a monitor.
The manual lets rank 0 offer for all, and its fellows then run the same program, spin, and have written since they began, just as a worker in its first step has. Any longer wait only moves the limit, and an endless one never saves that job.

**Cost.** With several workers no offer takes a short cut, and neither does a threaded process's by path or descriptor. Such an offer takes [about a millisecond or two](../passing-offers.md) in place of tens of microseconds.
A Node program's first five or so saves each waited 1 s for its other threads.

**Tests.** `tests/runtime/test_workers.py`, with an expected failure for the open part.

## After 0.5.0

**Found by** independent testing of jobs' ends, once [the guards had been deleted](../deleting-the-guesses.md). Of two workers that both offered, one was saved in mid-step.

**Fix.** A capture waits up to 2 s for every living process that has offered, other than the offerer's ancestors, and is otherwise declined.

**Open.** A worker that has not yet offered, or does so only through the path, is unknown, as is a thread. Declining whenever another process runs would never save an MPI job, whose ranks spin at a barrier.

**Tests.** `tests/runtime/test_unsound_safe_points.py`.

**Failed attempt.** We built that rule, with a wait of 2 s. A sound job with a process that spun until the offer returned was declined, so it was not kept.
