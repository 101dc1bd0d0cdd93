# 11563: after a second restore, another campus's user read a group's dataset

State: fixed. It was never released.

**Found by** independent testing of restores. In the old ledger an administrator had put a user of north in a group. In the restored pool, a user of south signed in to one of that name. The merge left both in it.

**Cause.** A sign-in is refused a group that has another campus's users. But a merge looked only at the homes that sign-ins had noted, and an administrator's choice notes none.

**Fix** (`claims_by_members` in `core/accounts/sign_ins.py`). If only one ledger has a home for a group, the other's members give it their campuses as homes too. It is then settled as any that two campuses claim.

**Cost.** Nobody signs in to that group until a provider names it.

**Test.** `test_a_group_that_an_administrator_filled_is_closed_to_the_other_ledgers_sign_ins` in `tests/server/test_repeated_restores.py`.
