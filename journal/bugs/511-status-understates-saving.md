# 511: `status` understates a large job's cost of saving, and resuming a large array stalled the leader

State: partly fixed.

Admitted in the journal.

**Fixed.** `rerun --resume` of a cancelled array of 1,000,000 made up a record for every job, on the leader's loop, only to find that it had no checkpoint. It now looks only at jobs
that have a record or an origin. The new array's list of tasks and its bitmap are still made in one pass, which by reading takes some tenths of a second for a million; the stall was not measured again.
The test is `test_asking_to_resume_a_large_array_makes_no_record_of_jobs_that_never_ran` in `tests/broker_core/test_core_room.py`.

**Open.** Just before 0.4.0, a large job lost 1.5 to 4 times the cost that `status` gave. `SaveCost` counts what the agent can see: the pause, the job's own writing, its restart and its waits for a core.
Where the rest goes is not known. To find it, a job that rewrites 600 MB timed each of its steps, with their system time and page faults. It had faults in every step, saved or not, and on a busy machine its
steps lost 10 s where `status` gave 4. So nothing was found that the host could count and add.

One cause is known, for a job that saves in the background: after the fork, the kernel copies each page that the job writes. With 512 MiB that took 0.40 s of the job's CPU at each save, and `status` gave 0.02 s.
The host sees a job's faults and system time, but not which of them a save caused. This does not explain the jobs above, whose state is mapped.
That cause and its expected failure went with forked saves.

## In 0.5.0

A C program swept 1,000 MiB for 58 s, with a save due every 20 s. It lost its running time less its sweeps at their median. The whole pool shared two cores with other work, which may account for some of the gap. Two runs each:

| Saved as | It lost | "Time lost" in `status` |
|---|---|---|
| Snapshots | 13.8 and 11.2 s | 9.5 and 10.1 s |
| A mapped file | 15.5 and 18.5 s | 9.1 and 11.1 s |

It took under 25 page faults, so those are not the cause. One cause is known: waits for a core are read only at a capture, so those that sending the latest checkpoint causes are left out. A save's waits came to about 3 s here.
That cannot explain a long job's gap.

## After 0.5.0

Three things went uncounted, and now count in "Time lost":

| Left out | Now |
|---|---|
| Letting the job go. The pause was timed only until the capture was taken. | It is added once the last thread runs. |
| Waits for a core that a rehearsal had. They count only as far as the agent has worked, and a rehearsal is another process. | Its CPU counts as the agent's. |
| Waits after the latest capture, or of a process that ended before the next | They are read for two minutes after each capture, while the agent works. The sum goes with the job's use, so an end reports it too. |

Two jobs of 40 s timed themselves, with a save every 8 s. The pool shared four cores at a load of 80 to 120, so some of their waits were not saving's. One run each:

| Job | Before: it stood and waited; `status` | After |
|---|---|---|
| Rewrites 1,000 MiB | 3.3 and 18.4 s; 11.6 s | 2.8 and 15.9 s; 13.2 s |
| The first of 200 processes | 21.7 and 6.9 s; 29.7 s | 15.2 and 6.2 s; 33.7 s |

The second is now overstated, probably since `status` counts until the last process runs, and adds up all their waits. Whether the large job's gap is closed needs a quiet machine, and was not shown.

**Attempt: brief processes.** Looking more often catches only a process that lives through a look. Linux hands a child's CPU time to its parent, but not its waits. An expected failure shows it.

**Cost.** Up to 22 readings of each thread's `schedstat` after a capture.

**Tests.** `tests/host/test_save_cost.py` and `tests/acceptance/test_cost_of_saving.py`.
