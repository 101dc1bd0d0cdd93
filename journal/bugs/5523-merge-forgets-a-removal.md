# 5523: a merged reader that had gone on without a removed job could not start

State: fixed.

**Found by** independent testing of restores and merges. It failed on every host, with "the results of 1 are not those that it was given".

**Cause.** The removal did not come back, and the merge compared only the jobs that had succeeded.

**Fix.** The reader remembers which jobs it left out. The merge compares the very listing that its host will check.

**Test.** `tests/broker_core/test_core_lost_reads.py`.

**Cost.** None.

**Left.** The removed job is there again. Repeating the removal was rejected, as the surviving pool's readers may be waiting for its rerun.
