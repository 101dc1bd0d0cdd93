# 840: what a pool's workers had printed was lost at a restore

State: partly fixed for jobs of files. Fixed for others by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. What comes before "Jobs of files today" is from before that.

**Found by** independent testing of clients and ordinary jobs. After `pool.map` and one offer by the parent, the job had 70 of 120 lines.

**Cause.** Each worker buffers its own stdout, and `safe_point()` flushes only its caller's.

**Fix.** Where `tidepool.guest` is imported in a sandbox, the processes that `multiprocessing` starts write by lines. Any other process must flush for itself, as the manual says of all output.

**Weighed.** Doing this at every fork would print the parent's unflushed lines twice. `PYTHONUNBUFFERED` has [a fault of its own](841-unbuffered-print-cut-short.md).

**Cost.** One write for each line in such a worker.

**Test.** `test_it_has_what_a_pools_workers_have_printed_too` in `tests/runtime/test_flushing.py`.

## Jobs of files today

A check of the bugs that snapshots had closed found it still there. On a real pool, a job with one restore succeeded with 180 of 200 lines.

**Fix.** In a job of files, `tidepool.guest` has stdout written by lines just before `multiprocessing` forks, and in a worker that imports the program afresh. That job then had all 200.
The parent makes the change, since a child may inherit a stream that another thread had locked.

**Cost.** One write for each line, in such a parent too.

**Open,** as part of [220](220-buffered-output-lost.md): workers that start before `guest` is imported, or by other means, or under Python 3.6.

**Test.** `test_a_save_has_what_a_pools_workers_have_printed` in `tests/runtime/test_work_in_transit.py`.
