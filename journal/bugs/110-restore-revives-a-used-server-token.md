# 110: a restore made a used broker token good again

State: fixed.

Found by independent testing of the guards.

**How it showed.** A broker token was made, a backup taken, and the token used. After a restore it admitted a second machine, which got the pool's keys.

**Cause.** Using a token up takes a right away, as a revocation does, but it was not logged as a withdrawal. So no controller could repeat it.

**Fix.** A server's first join logs a withdrawal of its token. It is of the existing kind, since a controller of an earlier release could not read a new one.
A ledger that has the write ignores it, so the same machine can still repeat its join. If no controller can vouch for what was lost and an administrator
goes on without one, every unused server token is revoked.

**Twins.** Controllers' tokens had the same fault. 703 is a withdrawal that was logged and not repeated, and 706 one that nobody witnessed.

**Cost.** One of the 4,000 kept withdrawals for each server. After a restore with no witness, unused server tokens must be made again.

**Tests.** `test_a_restore_does_not_make_a_used_server_token_good_again` and `test_with_no_witness_no_server_token_outlives_a_restore` in `tests/broker_core/test_core_access.py`.
