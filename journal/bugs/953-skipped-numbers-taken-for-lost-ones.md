# 953: one `broker recover` since the backup made a restore wait for revocations that never were

State: fixed.

**Found by** independent testing of the fix for 706, which caused it.

**Cause.** `recover` skips the counter of withdrawals. A client's stamp carried the counter, and a number that was in no log passed for a lost withdrawal. A real withdrawal after the skip looked like a gap too.

**Fix.** A stamp carries the last withdrawal that was logged. Each withdrawal names the one before it, under its MAC, and a gap is one that is named and missing. When an administrator goes on without lost ones,
the ledger notes a number that nobody has, so a later restore of an older backup still sees that gap.

**Wrong turn.** The number before was first a fifth field, under a new MAC, in the belief that no release had the earlier format. But f0639de has it. After an upgrade, its withdrawals were dropped as forged,
the empty list that was left had no gap, and a restore silently undid cancellations and revocations. Its controllers also dropped the fifth field of new ones. Independent testing of this fix found it. Now:

- The number travels inside the seal, as AFTER/MAC, which an old controller keeps whole.
- A seal without one is checked as f0639de made it, and follows the number below its own. That alone would make a skip of f0639de's from before the backup a gap, so a review notes the skips that its ledger knew of.
- A controller that shows any withdrawal that does not verify covers no review.

**Cost.** A review and its repeats can fork that chain, so a controller whose list is full of later withdrawals no longer covers a review: the limit is 3,999 where it was 4,000. A skip that f0639de made after the backup still looks like a gap, as it did there.

**Tests.** The second in `tests/broker_core/test_core_revocation_log.py`. The fourth and fifth passed before, and guard the new rule. The last three are for the wrong turn.
