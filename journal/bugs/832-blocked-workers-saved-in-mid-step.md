# 832: a worker that was blocked in mid-step passed for idle

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: open for jobs of files. Fixed for others by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. What comes before "Jobs of files today" is from before that.

**Found by** independent testing of the fix of [217](217-worker-saved-in-mid-step.md). Six more ways came from there and from independent testing of clients and ordinary jobs. Each doubled a line or half a step at every restore.

**Cause.** A blocked worker was idle if its count of written bytes had not risen, and some were excused even if it had.

**Fix.** By the way that it showed:

| The worker | Now |
|---|---|
| A Python thread had printed into the buffer that the offerer flushes. | With several threads, `tidepool.guest` has stdout written by lines, so each writes its own. |
| A thread waited for a tool that had already written. | One with a child that it did not have at its offer is at work. |
| A pool's worker waited for the job's own lock, as if for a task. | `tidepool.guest` gives the addresses of its queues' locks, and a wait at any other is not for a task. |
| A thread in C or Java had written, and waited at a mutex or a barrier. | A wait at a mutex is never idle. Any other is only once the rest have each offered twice without it. |
| It had sent to a neighbour through a `Pipe`, and waited for the reply as if for a task. | If a held worker can write to that pipe, the same. |
| Its state was a mapped file, which no counter shows. | The same: the rest must have gone on without it. |

**What that broke.** Workers at a barrier were then right, and hardly ever saved. The slow one offers first, while the fast one has passed its offer and needs the slow one. The host declined, and came back
seconds later at the same phase. Now it lets the held ones go, and holds their next offers instead, which begin with the fast one's.

**Open.** A worker that is blocked in mid-step while the others offer several times, if it has only changed a mapping or a name, or is a thread of another language than Python.

**Cost.** Where the slowest worker offers first, a save stalls the job for the host's patience, 2 s at first. A thread that has finished holds saves back for two of the others' steps.

**Test.** `tests/runtime/test_workers.py`: the barriers and tools of `test_no_worker_is_saved_in_mid_step`, and the tests from mapped state on.

## Jobs of files today

A check of the bugs that snapshots had closed found it still there. A restored job repeated the first half of a thread's step, and succeeded. The expected failure is in `tests/runtime/test_work_in_transit.py`.

**Failed attempt.** `tidepool.guest` had an offer declined unless every other thread waited for a task from an executor or a `queue`. The test passed, and jobs with those two were saved.
But a sound worker that waits for its next task at an `Event` had 8 of 8 offers declined. It waits in the same function as the test's. It was not kept.
