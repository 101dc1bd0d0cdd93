# 2553: a helper with a piped stdin fails a sound job

State: closed by [a rule that users can predict](../all-processes-end.md). A forgotten helper now always fails its job, `status` and `check` name it first, and `leftovers = "kill"` ends it. The rest of this entry is from before that.

**Found by** independent testing of the fix of [216](216-leftovers-at-the-end.md), on a real pool. A program left a `sleep` running, and its job failed after 30 s, with that process named.
That happened under `seq 100 | python3 ...`, under `python3 - <<END >log`, and with `stdin=PIPE` behind `>log`. 0.4.0 had a test that a job like the first succeeds.

**Cause.** The helper inherits its parent's pipe and log, and so has the descriptors of a filter that has yet to finish.

**Weighed.** Letting such jobs succeed would widen [2550](2550-slow-filter-is-killed.md), which is worse. Watching whether the process ever reads is the guess that [was deleted](../deleting-the-guesses.md).

**No look at the end can tell.** `echo line > >(sleep 700; cat)` must not succeed, and leaves what the first case leaves: an orphan that sleeps, with unread input and the job's stdout.
We ran one of each, and looked just after the command's end. Both orphans had the same three descriptors, unread input and no CPU time, and were in `clock_nanosleep`. One later printed its line.
Only history differs, in who made that pipe its stdin. Handing every `dup2` to process 1 would show it, but a signal [can fail such a call](../hidden-exits.md).
A pipe's access time is too coarse, and a restore loses it. So 0.5.0 failed the job.

**Fix.** Now that [work is measured](2550-slow-filter-is-killed.md), an open log fails no job. `sleep` is never taken for a filter, as it never reads.

**Failed attempt.** At first no descriptor could fail a job. A second reader saw that the script above then succeeded. So any other process that still has unread input after 10 idle minutes fails its job, as in 0.5.0.

**Left.** Such a process may be a sound job's helper. A filter that has read everything, and then does nothing for 10 minutes, is killed and named, and its job succeeds. Both have an expected failure.

**Test.** `tests/runtime/test_leftovers.py`.

## Monitors and daemons

**Found by** independent testing of the fix of 2550. A stray monitor that kept a log failed its job after an hour, and so did a daemon that only polled `/proc`.

**Cause.** Any read or write counted as work that might finish.

**Fix.** Leftovers are killed and named after 10 minutes in which none has computed, copied much, got on in its input, or written while it could end. The command's code then decides. A known monitor cannot end, nor can a script that sleeps in a loop with no way out.
While the command runs, the host also notes for which process each pipe was the stdin first. Unread input that was meant for another fails no job.

**Left.** A compiled monitor that logs, or a loop with a `break`, still looks like a slow worker. The pipes of a process that lived between two looks are not known.

**Tests.** The last three of `tests/runtime/test_leftovers.py`.

Independent testing found that a working subshell could pass for the monitor in the same script. A process now counts as one only once it is seen in a sleep that occurs nowhere but in such a loop.

## Attempt

Believing more loops to be endless killed real workers ([7303](7303-a-worker-passes-for-a-monitor.md)), so that rule is now narrower. A helper that logs, and that the rule does not cover, still fails its job.

The forgotten helper is an expected failure, the last of `tests/runtime/test_leftovers.py`.
