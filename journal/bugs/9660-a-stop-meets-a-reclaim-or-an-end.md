# 9660: a stop that meets a reclaim, or the job's own end, loses the unsaved work

State: open. Found by the history checker, in `promises-reboots`. It was never released, but 0.5.1 lost that work at every reclaim.

**Cause.** Whatever stops an agent may be signalling its jobs too, so for a second nothing that they do is believed. A job that ends in that second, or that a reclaim must stop in it, is dropped uncaptured. So is one that a reclaim has yet to halt when the stop comes. The answer stays right.

**Seen.** With seed 2, a job that exited with 0 half a second after the stop repeated 11 s. With seeds 2 and 11, stops that came 0.3 to 0.7 s after a reclaim cost four jobs up to 12 s each. A busy machine halts a job later, which widens the window.

**A fix** needs a fact in place of the wait: that no signal from outside has reached the sandbox.

**Test.** `test_a_stop_that_meets_a_reclaim_or_the_jobs_end_loses_no_work` is an expected failure.
