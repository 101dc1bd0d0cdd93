# 829: two kinds of helper failed a sound job after ten minutes

State: fixed.

**Found by** independent testing of the fix of [216](216-leftovers-at-the-end.md). One had been started with `<&-`, and one had once read from its own child. That fix caused both.

**Cause.** A missing stdin, and any pipe that was ever seen with unread bytes, made a process a filter for good.

**Fix.** A nameless pipe that is not its stdin counts only while it is open. A process in the background without a stdin counts only if the job has a FIFO, since a script has no other way to feed it.

**Wrong turn.** Leaving out all that run in the background would kill `report <fifo &` once it has closed its input.

**Cost.** One walk of `/work` and `/tmp` for each such process.

**Test.** `test_nor_does_a_busy_one_that_the_job_has_never_fed` in `tests/runtime/test_leftovers.py`.
