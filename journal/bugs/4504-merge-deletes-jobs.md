# 4504: A merge omits succeeded jobs and deletes their results

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** Only the first skip after `--without` was recorded. Ids in a later skip counted as removed, and ids beyond the counter were not merged.

**Fix.** Once a broker is given up, every skip is recorded. A merge also takes numbers beyond the pool's own.

**Test.** `test_core_lost_writes.py`.

**Cost.** Ids may jump at a merge.
