# 204: exit 0 in answer to a request to save is believed

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: open in part. The last section is the latest.

**Found by** [the journal](../checkpoint-signal.md) and independent testing of the runtime. A program that saved, offered, looked at
`TIDEPOOL_DUE` once more and exited with 0 succeeded half done. So did one that took half an hour to leave, after a look or a signal. A job
that really ends just after its first answer is run again.

**Cause.** `due_file.py` and `signaller.py` guessed whether an exit was the answer, and one later look or enough time counted in its favour.
A signal was also sent only once, even if a wrapper took it and then called `exec`, so that job was never saved.

**Fix.**

- Time proves nothing any more. No exit but 85 is believed from a start that was signalled, so that rule has no guess left.
- After a look, a job is believed once it has answered a second request, or has looked at three separate moments. A program that breaks out
  of nested loops looks in each, but within microseconds. **This part is still a heuristic,** only a stricter one.
- The signal is sent again if the process has become another program without answering. `/proc/PID/auxv` tells, where a command line would
  also change with the process's title.
- The signal's delay now counts from the last capture, not the last offer. A long job whose offers are all declined would otherwise have
  run many times over.

**Cost.** A job that answers its signal with an offer always does its last stretch twice, where only short ones did. A job that ends
within three looks of its first answer does too, where it was one look.

**Still open.** A job that keeps looking on its way out is believed, and a sound one that ends right after its first answer goes back. The
two do the same things as their opposites, call for call, so no host can get both right. Believing no start that has seen a request would
end the wrong answer, but would stop and repeat every job that follows the manual, and so break the promise of progress for all of them.
It was not built. An `lstat` of `/run/tidepool/due` itself is not seen either. One of the path in the variable is.

**Tests.** In `tests/runtime/test_due_file.py`, the nested loops and the hours to leave. In `test_checkpoint_signal.py`, the time spent
offering and the wrapper's `exec`. Three expected failures in `test_known_gaps.py`.

## After 0.5.0

**Found by** independent testing of jobs' ends, once [the guards had been deleted](../deleting-the-guesses.md). A job of files that answered with exit 0 succeeded half done, and one behind `| sed` lost lines at a restore.

**Fix.** A job fails that saw the request and ended without ever having offered. An offer waits up to 2 s for the pipes behind its process to empty, and is declined if they do not, or if a filter other than `cat` or `tee` reads them.

**Cost.** A job of files behind such a filter is never saved, and `status` says why. A job that looks, but never offers, fails.

**Open.** A job that has offered, and then leaves with 0, makes the same calls as one that is saved in its last step. `check` [now catches it](4309-check-passes-wrong-jobs.md). Sending both back was weighed, but a sound job whose save cannot complete would then never end.

**Tests.** `tests/runtime/test_unsound_safe_points.py`.

## Failed attempt at the open part

The command was started again if it ended with 0 within 5 s of a save that it had looked for. But a sound job that was saved in its last step then printed its total twice, with no fault, and succeeded. It was not kept.
Going back to that save once it is committed would avoid this, as 0.4.0 did for some such jobs. That has not been built again.

## Going back to the save

**Fix.** A job whose answer to a request was its last look and its last offer, and that ends with 0 within 10 minutes, goes back to that save (`host/core/doubted_ends.py`). Its output and files go back too, so a sound job prints its total once.
Its next start is not asked for 5 s, or twice what it took to leave, and that doubles each time. So a job that had finished ends unasked, and one that leaves at every request gets on. If it still does so after an hour's quiet, it fails.

**Cost.** A sound job that is saved in its last step is restored once, and repeats what follows that step. One whose steps are longer than its interval always is. A job that offers, but cannot resume, now shows that without any loss.

**Tests.** `test_a_job_that_ends_straight_after_a_save_does_all_its_work_once`, and the next.

**Mended after independent testing of this fix.** The repeated start failed a sound job at its time limit, so a job that has gone back gets as long again, up to an hour.
An end is believed if the restored job saved just what it had started from, or a job that only waits for a request would never end. That also believed one whose progress was in empty files, and one that was asked at its first look. Both now go back.

## Attempt

The fix above still believes a job that looks again on its way out, or takes over 10 minutes to leave, or whose save is declined or not committed within a minute. The first is the expected failure.
Doubting every start that has ever seen a request would catch it, but would repeat the last interval of every sound job.
