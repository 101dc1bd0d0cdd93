# 11565: after a merge, every new leader took a user out of the group that an administrator had given her

State: fixed. It came from the fix of 11440, and was never released.

**Found by** independent testing of upgrades, with a user who had last signed in under 0.6.0.

**Cause.** Groups were settled at each leader's start, and not once for each merge. And nothing noted that such a user had been put out, so her group still passed for her provider's choice.

**Fix** (`core/accounts/sign_ins.py`). A counter says which merges have been settled, and her row notes that she was put out.

**Test.** `test_an_administrators_choice_outlasts_the_leaders_that_follow_a_merge` in `tests/server/test_repeated_restores.py`.
