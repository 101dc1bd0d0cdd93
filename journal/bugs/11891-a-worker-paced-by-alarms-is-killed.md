# 11891: a worker that is paced by alarms is killed, and its job succeeds

State: fixed.

**Found by** independent testing of the fix of [11752](11752-an-undumpable-waiter-keeps-its-job.md). A detached worker set an alarm of 10 to 300 ms before each endless wait. 4 of 4 jobs succeeded without its result.

**Cause.** An alarm that rang while the worker was stopped for the question read as unset. The worker went on and set its next, and the answer was kept under its counts of switches from after that.

**Fix.** "None" counts only if the thread was stopped in a wait, has no signal pending, is back in the same call, and none of its siblings has run. Any other answer is asked for once more, or a worker whose last alarm had just rung would keep its job.

**Rejected.** Counting only signals that are not blocked: `sigwait` takes blocked ones, and a sibling can take the signal first.

**Cost.** A process with an alarm is stopped twice. A daemon that leaves a blocked signal pending for good is waited for, as one with a timer is.

**Test.** `tests/runtime/test_alarms.py`, which sends the signal during the question.
