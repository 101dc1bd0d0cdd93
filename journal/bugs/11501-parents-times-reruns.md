# 11501: a submission that named many jobs of an array with many reruns deposed every leader

State: fixed.

**Found by** independent testing of load. 1,500 jobs of an array had been rerun one by one, and a new job waited for each of its 10,000. One step took 35 s on a shared core, under each leader in turn. 0.6.0 has it too.

**Cause.** Each parent looked through all of its array's reruns for its own.

**Fix** (`core/jobs/rerun_index.py`). An array lists its reruns by task, from the first time that one of its jobs is a parent. A rerun of over 1,000 jobs is still asked.

**Cost.** About 150 bytes for each job of a small rerun, in the leader's memory.

**Test.** `tests/broker_core/test_core_many_reruns.py`, which counts the looks.
