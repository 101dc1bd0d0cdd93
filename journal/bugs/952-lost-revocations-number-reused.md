# 952: after a restore, any cancellation hid a revocation that only the administrator's client knew of

State: fixed, but for the limit below.

**Found by** independent testing of the fixes for 706 and 766.

**Cause.** Numbers skipped only while a review was open. After one that ended by itself, the next cancellation took the lost revocation's number, and the client's number was compared with the counter.

**Fix.** Every recovery moves the counter into its own era, and the client's number is looked up in the log. This needs a skip to be no gap, which is 953.
The same mistake was in a revocation on a disk that is not yet confirmed: if the disk proved old, it hid the lost withdrawal of that number. The first one there now skips too.

**Limit.** The log forgets all but the latest 4,000. If as many are made between the restore and the administrator's first request, the client's number passes for a forgotten one.

**Tests.** The first and third in `tests/broker_core/test_core_revocation_log.py`.

The limit is an expected failure in `tests/broker_core/test_core_known_limits.py`.
