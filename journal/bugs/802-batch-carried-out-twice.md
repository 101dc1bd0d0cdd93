# 802: a numbered batch with no keys was carried out twice when the leader died

State: fixed.

Found by an independent record of clients' requests, against the fix for 102.

**How it showed.** After one kill of the leader, 68 of 1,200 submissions existed twice.

**Cause.** A large batch takes several writes, and the caller's row is in the last. The next leader had the first jobs and no row.

**Fix.** In a numbered batch, a submission with no key gets one from the caller, the number and its index, so the repeat finds it. It costs the room for that key.

**Twin.** A cancelled array's withdrawal was logged in its last write, so a sweep that the next leader finished logged none. It is now logged in the first.
The repeat of such a sweep still counts only the jobs that were left, which may be 0.

**Tests.** `tests/broker_core/test_core_split_changes.py`.
