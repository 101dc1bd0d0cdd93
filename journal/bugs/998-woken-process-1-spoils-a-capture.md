# 998: a harmless signal to process 1 could still spoil a capture

State: fixed.

**Found by** `test_a_process_1_that_is_only_stopped_and_continued_spoils_no_capture`, which failed in 6 of 150 runs on a busy machine.

**Cause.** The freezer waited for a woken process 1 to sleep, looked at the job, and then read its state again. Process 1 has two threads, and a stop wakes both, so one can sleep for a moment on Python's lock and then run on. The second reading then found it awake. The capture was only dropped, and taken again.

**Fix.** It looks at the job first, then waits, and judges the very reading that ended the wait.

**Cost.** None.

**Test.** `test_nor_does_one_that_wakes_again_after_it_was_seen_asleep` in `tests/runtime/test_sandbox_life.py`.
