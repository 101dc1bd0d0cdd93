# 4506: After a merge a reader lacks its inputs, or a rerun is forgotten

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** A merged reader kept `gathered`, though its parent had not succeeded here, and a shared job's list of reruns was not merged.

**Fix.** The reader waits again, or is held if it was saved with those results as `data`. Reruns are linked, unless the pool has its own of those tasks.

**Test.** `test_core_lost_writes.py`.

**Cost.** Tasks of one array may read different runs of their parent.
