# 11941: a removed provider's users stayed in a group that was then named for another campus

State: fixed, but for the two cases below. It was a hole in the fix of [11771](11771-a-merge-gives-an-ousted-users-dataset-to-another-campus.md), and 0.6.0 has it too.

**Found by** independent testing of sign-ins. South's provider was removed, and Physics was named for north. Each campus's user then read the other's dataset.

**Cause.** A user's campus was looked up among the present providers. With none, she counted as one whom an administrator had added.

**Fix** (`_campus_of` in `core/accounts/sign_ins.py`). A user with a `Subject` row keeps her campus when its provider goes. A sign-in under 0.6.0 left no such row, so `providers remove` writes one for each of its users in a group who lacks it. At first that blank row hid the other ledger's real one in a merge, so a merge now prefers any other (`test_a_providers_removal_on_one_side_forgets_no_sign_in_on_the_other`).

**Cost.** Those rows. If two providers named a group and one is removed, its users leave the group at the next merge, or when the other is changed.

**Not covered.** A provider that was removed under 0.6.0 left no row, so the changelog says to check its groups, and an expected failure shows it. By reading, the users of a removed provider for `cs.north.edu` count as those of `north.edu`, if that has one, as it may vouch for them.

**Test.** `test_naming_a_group_takes_out_the_users_of_a_removed_provider` in `tests/broker_core/test_core_groups_of_providers.py`.
