# 6500: a late save could land on a host that `drain --wait` had called empty

State: fixed.

**Found by** an independent reading of 0.5.0. A test of the core then showed it.

**Cause.** A controller leaves drained hosts out, but its save may be on its way when the drain begins.

**Fix.** The broker refuses a new holder that is drained, as it does a new runner.

**Test.** `tests/broker_core/test_core_late_changes.py`.

**Cost.** Such a save needs one more copy.
