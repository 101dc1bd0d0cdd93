# 9660: a stop that meets a reclaim, or the job's own end, loses the unsaved work

State: fixed. Found by the history checker, in `promises-reboots`. It was never released, but 0.5.1 lost that work at every reclaim.

**Cause.** Whatever stops an agent may be signalling its jobs too, so for a second nothing that they did was believed. A job that ended in that second, or that a reclaim had to stop in it, was dropped uncaptured.

**Seen.** With seed 2, a job that exited with 0 half a second after the stop repeated 11 s. With seeds 2 and 11, stops that came 0.3 to 0.7 s after a reclaim cost four jobs up to 12 s each.

**Fix.** [One way of leaving](../reboots.md#one-way-of-leaving). A host that cannot see signals is unsafe already, and keeps the wait.

**Test.** `test_a_jobs_last_state_is_parked_in_whatever_order_a_reclaim_a_stop_and_its_end_come`.
