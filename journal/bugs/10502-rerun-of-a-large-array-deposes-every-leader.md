# 10502: `rerun` of a million jobs deposed each leader in turn

State: fixed.

**Found by** independent testing at the stated limits, with three brokers. The request stopped the leader for 7 s, the client repeated it to the next, and it never succeeded.

**Cause.** An array's untouched jobs cost nothing to keep, but `rerun` asked for each one's state five times over. A child of the array then listed each task's reruns, so every further rerun cost more.

**Fix.** Sets of tasks are the bits of one number (`broker/core/jobs/task_sets.py`). A family gives its tasks in any states by one pass over its records, or none if all are alike. A parent keeps the set that has yet to succeed, and asks its large reruns where it used to index them. Holds, releases, cancellations and edits go in slices. So do the moves in the queue that follow a new priority, a new `max_running` or the end of a wait for parents, which the first fix had left as one step of 2 s. [Bounded steps](../bounded-steps.md) has the times, the cost and the other designs.

**Test.** `tests/broker_core/test_core_bounded_steps.py` counts the lines that a step runs, so it does not depend on the clock.
