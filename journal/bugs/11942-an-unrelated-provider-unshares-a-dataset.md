# 11942: adding an unrelated provider unshared a former guest's dataset

State: fixed. It came from the fix of [11771](11771-a-merge-gives-an-ousted-users-dataset-to-another-campus.md), and was never released.

**Found by** independent testing of sign-ins. An administrator had put a guest in a group and moved her on. Adding a third campus's provider took her dataset from that group.

**Cause.** `providers add` looked for outsiders in every group that any provider names.

**Fix** (`add` in `core/accounts/sign_ins.py`). It looks only at that provider's users, and at the groups that it names or named.

**Cost.** A former guest still loses her sharing at a merge, or when her provider or the group's is changed: the pool does not know who had put her there. The audit log has no entry for that.

**Test.** `test_an_unrelated_provider_leaves_a_former_guests_dataset_shared` in `tests/broker_core/test_core_groups_of_providers.py`.
