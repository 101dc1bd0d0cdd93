# 953: one `broker recover` since the backup made a restore wait for revocations that never were

State: fixed.

**Found by** independent testing of the fix for 706, which caused it.

**Cause.** `recover` skips the counter of withdrawals. A client's stamp carried the counter, and a number that was in no log passed for a lost withdrawal. A real withdrawal after the skip looked like a gap too.

**Fix.** A stamp carries the last withdrawal that was logged. Each withdrawal names the one before it, under its MAC, and a gap is one that is named and missing. When an administrator goes on without lost ones,
the ledger notes a number that nobody has, so a later restore of an older backup still sees that gap.

**Cost.** A review and its repeats can fork that chain, so a controller whose list is full of later withdrawals no longer covers a review: the limit is 3,999 where it was 4,000. No release has the earlier format.

**Tests.** The second in `tests/broker_core/test_core_withdrawal_log.py`. The fourth and fifth passed before, and guard the new rule.
