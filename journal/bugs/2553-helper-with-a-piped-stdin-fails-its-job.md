# 2553: a helper with a piped stdin fails a sound job

State: fixed.

**Found by** independent testing of the fix of [216](216-leftovers-at-the-end.md), on a real pool. A program left a `sleep` running, and its job failed after 30 s, with that process named.
That happened under `seq 100 | python3 ...`, under `python3 - <<END >log`, and with `stdin=PIPE` behind `>log`. 0.4.0 had a test that a job like the first succeeds.

**Cause.** The helper inherits its parent's pipe and log, and so has the descriptors of a filter that has yet to finish.

**Weighed.** Letting such jobs succeed would widen [2550](2550-slow-filter-is-killed.md), which is worse. Watching whether the process ever reads is the guess that [was deleted](../deleting-the-guesses.md).

**No look at the end can tell.** `echo line > >(sleep 700; cat)` must not succeed, and leaves what the first case leaves: an orphan that sleeps, with unread input and the job's stdout.
We ran one of each, and looked just after the command's end. Both orphans had the same three descriptors, unread input and no CPU time, and were in `clock_nanosleep`. One later printed its line.
Only history differs, in who made that pipe its stdin. Handing every `dup2` to process 1 would show it, but a signal [can fail such a call](../hidden-exits.md).
A pipe's access time is too coarse, and a restore loses it. So 0.5.0 failed the job.

**Fix.** Now that [work is measured](2550-slow-filter-is-killed.md), descriptors decide only how long an idle process is waited for, and never fail a job. `sleep` gets no longer for a pipe, as it never reads.

**Cost.** A filter that does nothing at all for 10 minutes is killed and named, and its job succeeds. Any other idle helper with a piped stdin delays its job by those 10 minutes.

**Test.** `tests/runtime/test_leftovers.py`.
