# 840: what a pool's workers had printed was lost at a restore

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: open for jobs of files. Fixed for others by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. What comes before "Jobs of files today" is from before that.

**Found by** independent testing of clients and ordinary jobs. After `pool.map` and one offer by the parent, the job had 70 of 120 lines.

**Cause.** Each worker buffers its own stdout, and `safe_point()` flushes only its caller's.

**Fix.** Where `tidepool.guest` is imported in a sandbox, the processes that `multiprocessing` starts write by lines. Any other process must flush for itself, as the manual says of all output.

**Weighed.** Doing this at every fork would print the parent's unflushed lines twice. `PYTHONUNBUFFERED` has [a fault of its own](841-unbuffered-print-cut-short.md).

**Cost.** One write for each line in such a worker.

**Test.** `test_it_has_what_a_pools_workers_have_printed_too` in `tests/runtime/test_flushing.py`.

## Jobs of files today

A check of the bugs that snapshots had closed found it still there. On a real pool, a job with one restore succeeded with 180 of 200 lines.

**Failed attempt.** `tidepool.guest` had stdout written by lines just before `multiprocessing` forks, and in a worker that imports the program afresh. That job then had all 200.
Independent testing of the change found two worse faults, which need no loss, so it was undone:

- Records of several lines, which each worker had flushed in one write, were mixed up with each other.
- A pool with `maxtasksperchild` hung. Its parent now wrote at every line, so a new worker often inherited a locked stdout.

**Test.** An expected failure in `tests/runtime/test_work_in_transit.py`.
