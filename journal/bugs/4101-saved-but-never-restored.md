# 4101: Nothing showed that a snapshot restores before it was called saved

State: partly fixed.

**Found by** independent testing of snapshots: one lost host cost saved jobs all their work.

**Fix.** [Each snapshot is rehearsed](../rehearsing-snapshots.md), where the cost is too. **Open:** nothing records what a snapshot needs of another host, or places it by that.

**Tests.** `tests/snapshot/test_rehearsals.py`, `tests/acceptance/test_failing_restores.py`.

## The cost on a pool

4a366ebd against 136051c1, in turn, three runs each, on an idle machine of 32 cores with three hosts. Each figure is a run's median of five `save` commands on a sleeping job, in seconds. The client polls at pauses that grow by 30%, so they are coarse.

| Job | Before | After |
|---|---|---|
| Small | 0.21, 0.20, 0.14 | 0.37, 0.27, 0.37 |
| 1 GB | 1.17, 1.16, 0.89 | 1.52, 1.16, 1.52 |
| 20,000 files | 1.53, 1.16, 1.16 | 2.00, 1.51, 1.52 |
| 50 processes | 0.88, 0.88, 0.88 | 1.99, 1.51, 1.99 |

Pauses, and the 0.37 to 0.40 s of an empty job, did not change beyond their spread. Whole runs took 130, 74 and 72 CPU seconds before, and 95, 155 and 100 after. Memory and lost time were not measured.
