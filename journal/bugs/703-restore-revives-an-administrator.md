# 703: a restore made a revoked administrator's client file good again

State: fixed.

Found by independent testing of the operator's tools.

**How it showed.** After a backup, a new administrator was made and the old one revoked. After a restore the revoked file made users, and nothing warned.

**Cause.** The backup lacks the new administrator, so the repeated revocation hit the guard "the only administrator", whose error was swallowed. `--no-admin` went the same way.

**Fix.** A repeated withdrawal passes that guard. If it leaves no administrator, `admin` becomes one with a single new token, derived from the pool's secret, and the leading
broker writes it to `admin.toml` in its folder and logs that. Whoever has that folder has the pool's keys already.

**Rejected.** Keeping the review open: it serves `admin`, which may be the very file that leaked.

**Not changed.** If `admin` was revoked before the backup, the file that a restore writes is refused, and other administrators are served only once the review is over.

**Cost.** One counter in the ledger.

**Test.** `test_a_restore_does_not_bring_back_the_administrator_who_handed_over` in `tests/broker_core/test_core_access.py`.
