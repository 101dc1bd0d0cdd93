# 2303: lost work counted against `time_limit`

State: fixed.

**Found by** independent testing.

**Cause.** An instance's whole running time was charged, whether or not it had been saved.

**Fix.** Only work that the job keeps is charged.

**Test.** `tests/acceptance/test_time_limits.py`.
