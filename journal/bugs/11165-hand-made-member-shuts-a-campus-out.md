# 11165: one member with a plain name shut a campus out of its own group

State: fixed. The fix of [10304](10304-groups-from-sign-on-leak-datasets.md) caused it, and no release had it.

**Found by** independent testing of that fix. A group's head often gets her file by hand.

**Cause.** An account that no provider covers counted as another campus's. **Fix.** Only another provider's users do.

**Test.** `test_a_member_whom_no_provider_covers_keeps_no_campus_out` in `tests/broker_core/test_core_sign_ins.py`.
