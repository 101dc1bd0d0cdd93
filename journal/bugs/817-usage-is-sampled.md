# 817: usage is out by up to a second for each instance

State: open.

**Found by.** Independent checking of clients' records. Jobs of 0.2 s were charged nothing, or a second.

**Cause.** `core/usage.py` charges a whole step to whatever runs at its end.

**To try.** Nothing has been tried.

**Test.** `tests/broker_core/test_core_short_usage.py`.
