# 6504: jobs that waited for others passed the limit of 1,000 sizes and labels

State: fixed.

**Found by** independent testing of 0.5.0.

**Cause.** They join the queue only when their parents have succeeded, and only the queue was counted.

**Fix.** They are counted from their submission.

**Test.** `tests/broker_core/test_core_late_changes.py`.

**Cost.** None.
