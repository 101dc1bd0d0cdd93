# 6505: a second restore lost an ended job's output, and let it run again

State: fixed.

**Found by** independent testing of restores. A job kept 28 of its 400 lines, and an old copy then replaced some 290.

**Cause.** Only the furthest old ledger was read, which is the first restore's and may know least. A job that it held as ended passed for unfinished, there and in its controller's list.

**Fix.** The last ledger of each history is read, the latest first. Both sources now say that such a job has ended.

**Test.** `tests/broker_core/test_core_after_salvage.py`.

**Cost.** Two flags for each job in a controller's list.
