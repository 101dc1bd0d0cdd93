# 817: usage was out by up to a second for each instance

State: fixed.

**Found by.** Independent checking of clients' records. Jobs of 0.2 s were charged nothing, or a second.

**Cause.** `core/usage.py` charged a whole step to whatever runs at its end.

**Fix.** Each start and end notes a correction for the part of the step that has passed, which the next charge adds. The cost still follows the number of changes, not of jobs.

**Test.** `tests/broker_core/test_core_short_usage.py`.
