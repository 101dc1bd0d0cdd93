# 3003: a snapshot that was not taken could still change its job

State: fixed.

**Found by** reading, in search of [3002](3002-leftovers-hang-after-a-restore.md). Neither was seen in a real job.

| Cause | Effect | Fix |
|---|---|---|
| Process 1 borrows the job's sockets to check them, and left closing them to the count of references. A decline's traceback kept them, in a cycle. | When the job closed one, its peer saw no end until the garbage was collected. | A block closes them. |
| A dump that meets an ending process is tried again at once, but the first try's file of registers stayed. | If the second ended before the engine began, threads that had gone on would be given their old registers. | Each try clears the image. |

**Tests.** `tests/snapshot/test_after_a_decline.py`. Both failed before.
