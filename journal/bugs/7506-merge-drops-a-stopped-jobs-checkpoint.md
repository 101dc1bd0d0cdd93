# 7506: a merge dropped the checkpoints of jobs that had stopped

State: fixed.

**Found by** independent testing of restores and merges. Two jobs that both ledgers knew had failed and been cancelled on the given-up broker. One came back with part of its output, and neither with its checkpoint.

**Cause.** A merge took only the successes of such jobs, and none of their exports.

**Fix.** It takes any end that continues the pool's output, with its export. A job that is already cancelled at that checkpoint gets the export too.

**Test.** `test_a_merge_brings_back_a_stopped_job_with_its_checkpoint`.

**Wrong turn,** found by independent testing of this fix. A job that prints nothing always continues the pool's output, so an old failure replaced a sound new run and its checkpoints. A failure or cancellation is now taken only if the pool has neither started the job again nor saved more. Otherwise it becomes a twin.
