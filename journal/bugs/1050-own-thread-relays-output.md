# 1050: output was lost in a pipe that a thread of the same process reads

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: partly fixed for jobs of files. Fixed for others by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. What comes before "Jobs of files today" is from before that.

**Found by** independent testing of ordinary jobs. A program that captures its own descriptor 1, as `wurlitzer` does, lost 4 lines of 60 in three restores.

**Cause.** A pipe was looked at only if another process read it.

**Fix.** If a process with threads alone can read its stdout or stderr, the host waits until that is empty. A thread that was ever seen waiting to read it must be doing so again. Otherwise the host waits up to a second for all threads to rest.

**Wrong turn, found by independent testing of this fix.** Always requiring a waiting thread never saved a job whose pipe is read only at its end, or whose polling relay runs beside a busy thread. And any thread in `select` passed for the relay.

**Weighed.** Declining always, as for an unknown filter, would stop the saves of every job under a library that copies its console. The thread is the program's own, like its buffers, and must flush what it passes on.

**Cost.** Up to a second at each save of such a job. One that leaves output unread in its own pipe is declined.

**Test.** `test_output_that_a_thread_of_its_own_passes_on_is_awaited` in `tests/runtime/test_output_in_transit.py`.

**A fault of that fix,** found by more independent testing. A job whose relay had ended was not saved again while it had another thread. The host now notes which threads it saw reading, and which stood by. It waits while one of the readers lives, or a later thread that has read anything, since that may have taken over. The tests are `test_a_job_is_saved_whose_relay_has_ended` and the one after it.

**Still open.** A relay that polls, or that waits for a command of its own, can lose the line that it has in hand. After a relay has ended and left its pipe in place, a later thread that has only read files is taken for its heir, and saves are declined while it lives.

## Jobs of files today

A check of the bugs that snapshots had closed found it still there: the pipes of a job with one process were not looked at, nor was any reader but a filter.

**Fix.** They now are. An offer waits up to 2 s for the pipe to empty, and for every thread that could read it to rest. It is declined if bytes are left.

**Cost.** 2 s at each save if a thread computes beside the relay. A job that leaves its output unread in its own pipe is not saved meanwhile.

**Open.** A relay that sleeps, or computes for over 2 s, with a line in hand. The fix was run against the first, and took the offer without the line.

**Test.** `test_output_that_a_thread_of_its_own_passes_on_is_awaited` in `tests/runtime/test_work_in_transit.py`, with an expected failure.
