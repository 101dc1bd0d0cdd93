# 228: two ordinary kinds of job are never saved

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** the journal, on [output in transit](../output-in-transit.md) and [the checkpoint signal](../checkpoint-signal.md). A job with `>log` is declined, and one that saves on SIGTERM and exits with 0 goes back. Both end right, and `status` says why.

**Cause.** Saving the first would mean joining the pieces of its log, which [is not always right](213-exit-85-empties-a-log.md). The second looks just like a job that has finished.

**Tried.** The safe point was taken, and at the restored job's next checkpoint or end the saved lines were put in front of the new ones, unless the job had read the file. All of these end right today, unsaved:

| Script | With the fix |
|---|---|
| `P >log`, also if `P` prints its earlier lines again | Right |
| `P >log; wc -l <log >n; mv n log` | Succeeded with 2 for 3 |
| `P >log; echo done >log` | Succeeded with a stale line in front |
| `(echo heading; P) >log` | Succeeded with the heading twice |
| `rm -f log; P >log` | Failed |

**Weighed.** After a restore the host could have the opens of that log handed over, as those of restart files are, and drop `O_TRUNC` from the first. In `a >log; b >log` it cannot tell whose open that is,
as the shell makes it before either program runs. A wrong guess leaves `a`'s lines in `b`'s log, and any handed-over open can fail with EINTR. That would turn a job that ends right into one that may end wrong.

By reading, `Packed._reread` may change a locked file's mode while a slow end is being captured. That was not tried, and has no test.

**Tests.** Two expected failures in `tests/runtime/test_known_gaps.py`.
