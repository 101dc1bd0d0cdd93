# 981: a thread whose tool had written and ended passed for idle

State: fixed.

**Found by** independent testing of the fix of [832](832-blocked-workers-saved-in-mid-step.md).

**Cause.** What a collected child wrote is counted for the process, and not for its thread.

**Fix.** Once the process has collected any child since a thread's offer, that thread is idle only between tasks, or after the others have gone on without it.

**Cost.** One more read at each offer of a process with threads.

**Test.** `test_nor_is_a_worker_idle_that_waits_for_the_offerers_lock` in `tests/runtime/test_workers.py`.
