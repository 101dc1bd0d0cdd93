# 840: what a pool's workers had printed was lost at a restore

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of clients and ordinary jobs. After `pool.map` and one offer by the parent, the job had 70 of 120 lines.

**Cause.** Each worker buffers its own stdout, and `safe_point()` flushes only its caller's.

**Fix.** Where `tidepool.guest` is imported in a sandbox, the processes that `multiprocessing` starts write by lines. Any other process must flush for itself, as the manual says of all output.

**Weighed.** Doing this at every fork would print the parent's unflushed lines twice. `PYTHONUNBUFFERED` has [a fault of its own](841-unbuffered-print-cut-short.md).

**Cost.** One write for each line in such a worker.

**Test.** `test_it_has_what_a_pools_workers_have_printed_too` in `tests/runtime/test_flushing.py`.
