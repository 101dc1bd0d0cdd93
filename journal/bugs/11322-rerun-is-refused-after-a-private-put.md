# 11322: a member's rerun is refused once a removed dataset is put again in private

State: fixed. The fix of 11163 caused it, and no release had it.

**Found by** independent testing of the last repairs to groups, datasets and restores. The member, who is still in the group, is told that she is not.

**Cause.** `Datasets.put` took the former group only from a present row, and only if the new one had no group.

**Fix.** It takes it from the last dataset of that name with those files, present or former. A member whose job was given them may also rerun it once they are another group's.

**Test.** `test_a_member_reruns_a_job_whose_dataset_was_put_again_for_others` in `tests/broker_core/test_core_datasets.py`.
