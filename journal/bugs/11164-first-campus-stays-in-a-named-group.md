# 11164: a campus whose user signed in first stayed in a group that another provider names

State: fixed.

**Found by** independent testing of the fix of [10304](10304-groups-from-sign-on-leak-datasets.md), with its steps in the other order.

**Cause.** Having once put a user in a group outweighed another provider's naming it, for good.

**Fix.** A group that is named belongs to those that name it. Adding a provider takes the others' users out at once, and one that stops naming a shared group loses its claim.

**Test.** `test_naming_a_group_for_one_provider_takes_it_from_another_that_does_not_name_it` in `tests/broker_core/test_core_sign_ins.py`.
