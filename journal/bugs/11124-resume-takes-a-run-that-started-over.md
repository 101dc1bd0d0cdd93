# 11124: `rerun --resume` took a run that was far behind

State: fixed. The fix of [11030](11030-second-resume-goes-back.md) caused it, and no release has it.

**Found by** independent testing of that fix. Job 1 was saved at step 200. Job 2 started over, 3 resumed 2, and 2 was removed. `rerun 1 --resume` then went on from 3's step 8.

**Cause.** Descent was read from the list of reruns, which a removal rewrites. And of two runs from one checkpoint the later won, however far the other had got.

**Fix.** A run descends from another only if its origin is that very checkpoint, by digest. Of those, the one with the most saved seconds along its chain is taken. If a run in the middle of a chain has been removed, the named checkpoint is.

**Tests.** `tests/broker_core/test_core_reruns.py`.
