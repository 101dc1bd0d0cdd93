# 210: a plain safe point before the first background call is restored without state

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: open for jobs of files. Fixed for others by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. What comes before "Jobs of files today" is from before that.

**Found by** the journal, and shown by independent testing of the runtime. The first line of output appeared twice.

**Cause.** Until that call, nothing tells the host that the job keeps its state out of `/work`.

**Fix.** `tidepool.guest` says at its first offer whether the running code names `save_in_background`. If so, and the start has written no file, the safe point is declined.
Neither fact will do alone: a program may choose its way to save by an option, and one may resume by `TIDEPOOL_CHECKPOINT` with no file at all.

A file that takes the job's output, as by `>>log` or `tee`, does not count as written. It had put the guard out of action for every job with a log.
Inputs that were handed to the job's user in the same tick of the coarse clock counted too, in a third of all starts. The start is now timed by the fine clock.

**Open.** Any other file, such as a log that the program opens, passes for the state. It can be the state: a program that counts its lines to resume, with background saves switched off, makes the same calls and is right. Declining both would never save that one.
Programs in other languages are not recognised, nor is a call in a module that is not on the stack.

**Cost.** One walk of the directory at such a safe point.

**Tests.** `test_a_plain_safe_point_before_the_first_call_needs_some_state` in `tests/runtime/test_background_saves.py`, the next, and the expected failure after that.

## Jobs of files today

A check of the bugs that snapshots had closed found it still there. A restored job printed its first line twice, and succeeded. The expected failure is in `tests/runtime/test_work_in_transit.py`.

**Failed attempt.** The host declined an offer from a start that had printed, and had changed no file. The test passed.
But a job that had written some earlier state still doubled a line, and a sound one that resumes by `resumed_from()` had 8 of 8 offers declined. It was not kept.
