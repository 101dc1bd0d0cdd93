# 11030: a second `rerun --resume` went back to the first checkpoint

State: fixed. It lost saved work, in silence.

**Found by** independent testing of reruns. A loop that resumed a job by its first id after each time limit never got further.

**Cause.** The limits came from the latest run, and the checkpoints from the run that was named.

**Fix.** Each job resumes from the stopped run that has the most work on top of the named run's checkpoint. The first version took the last resumed run for that, which was [wrong](11124-resume-takes-a-run-that-started-over.md). A run that started over does not count, since it may have got less far. The client waits for those runs' checkpoints to reach the vault too.

Refusing, with the later id as advice, would have been shorter. But the manual says that any of the ids will do, and an array's jobs may be spread over several runs.

**Cost.** To go back to the earlier checkpoint on purpose, `remove` the later run.

**Tests.** `tests/broker_core/test_core_reruns.py`.
