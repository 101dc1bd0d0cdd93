# 11440: a second restore leaves another campus's user in a group

State: fixed. The fix of [11320](11320-provider-added-again-hands-its-group-over.md) had missed it.

**Found by** independent testing of the repairs to restores. After the backup, north named a group and shared a dataset with it. In the restored pool a user of south signed in to that name. A second restore brought back north's provider and dataset, and she read it.

**Cause.** Outsiders were put out of a group only when a provider was added, and a merge adds providers and claims without that step.

**Fix** (`SignIns._settle_merged`). A leader that starts on a ledger that has merged another settles the groups' homes, and puts out whoever a provider put in a group that is not its own. An administrator's choice stays.

**Cost.** If both ledgers gave an unnamed group to different campuses, both campuses' users lose it at once, until a provider names it.

**Test.** `test_a_second_restore_leaves_no_other_campus_in_a_group` in `tests/server/test_repeated_restores.py`.
