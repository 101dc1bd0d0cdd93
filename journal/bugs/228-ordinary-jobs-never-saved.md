# 228: two ordinary kinds of job are never saved

State: open. No fix was built.

**Found by** the journal, on [output in transit](../output-in-transit.md) and [the checkpoint signal](../checkpoint-signal.md). A job with `>log` is declined, and one that saves on SIGTERM and exits with 0 goes back. Both end right, and `status` says why.

**Cause.** Saving the first would mean joining the pieces of its log, which [is not always right](213-exit-85-empties-a-log.md). The second looks just like a job that has finished.

By reading, `Packed._reread` may change a locked file's mode while a slow end is being captured. That was not tried, and has no test.

**Tests.** Two expected failures in `tests/runtime/test_known_gaps.py`.
