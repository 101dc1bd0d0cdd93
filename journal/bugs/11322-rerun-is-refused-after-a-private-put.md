# 11322: a member's rerun is refused once a removed dataset is put again in private

State: open, and not yet attempted. The fix of 11163 caused it. That one was a leak, so its fix stays.

**Found by** independent testing of the last repairs to groups, datasets and restores. The member, who is still in the group, is told that she is not.

**Cause,** by reading. `Datasets.put` takes the former group only from a present row, and `_meant_by` prefers the present row to the former one.

**Test.** An expected failure in `tests/broker_core/test_core_datasets.py`.
