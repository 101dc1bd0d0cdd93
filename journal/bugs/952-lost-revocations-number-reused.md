# 952: after a restore, any cancellation hid a revocation that only the administrator's client knew of

State: fixed.

**Found by** independent testing of the fixes for 706 and 766.

**Cause.** Numbers skipped only while a review was open. After one that ended by itself, the next cancellation took the lost revocation's number, and the client's number was compared with the counter.

**Fix.** Every recovery moves the counter into its own era, and the client's number is looked up in the log. This needs a skip to be no gap, which is 953.
The same mistake was in a revocation on a disk that is not yet confirmed: if the disk proved old, it hid the lost withdrawal of that number. The first one there now skips too.

**After 4,000 more.** The log forgets all but that many, so the client's number then passed for a forgotten one. As the log forgets, it now keeps its gaps among the skipped numbers. That costs a row for each recovery, and about 0.1 ms for each revocation once the log is full.

**Tests.** The first, the third and the last two in `tests/broker_core/test_core_revocation_log.py`.
