# 4513: After a restore a saved `--after` job never resumes

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** Its submission still waited for a parent that was held for good.

**Fix.** A save that is given back ends the wait, since it proves that the parents had succeeded.

**Test.** `test_core_lost_writes.py`.

**Cost.** None.
