# 6509: after a restore, a released reader got the lost results, or restored nowhere

State: fixed.

**Found by** independent testing of restores. One succeeded on results that its parent no longer had.

**Cause.** A controller took a job's spec only once, but the results that it names change when a parent runs again.

**Fix.** The broker sends the spec again, and the controller takes those results from it.

**Test.** The last of `tests/broker_core/test_core_lost_writes.py`.

**Cost.** None.
