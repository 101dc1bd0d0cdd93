# 11047: any user could empty the audit log in four minutes

State: fixed.

**Found by** reading, and shown by independent testing, with 240,000 puts and removals of a dataset.

**Cause.** The log keeps its latest 8 MB, and a user's own changes to datasets had no limit.

**Fix.** After 2,000 quick puts, a user can make one a minute. Filling the log then takes her about 80 days, in plain view. A new leader forgets the count.

**Rejected.** Leaving her further changes out of the log, which would hide the one that matters.

**Test.** `test_no_user_can_put_datasets_fast_enough_to_fill_the_audit_log` in `tests/broker_core/test_core_datasets.py`.
