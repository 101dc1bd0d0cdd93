# 706: a restore undoes a revocation that no controller heard of

State: open.

Found by independent testing of the operator's tools.

**How it shows.** With every controller away, a user is revoked. The broker is lost before a controller returns. After a restore the pool ends its review by itself, and the user is back.

**Cause.** `broker/core/trust.py _reviewed` finds a gap among the withdrawals that controllers show, but cannot see that the last ones are missing. Nothing that survives knows of them.

**What was considered.** Refusing to revoke with no controller connected would leave a leaked token good during an outage. Never ending a review without an administrator
would hold every job after every restore. A fix needs a witness that is always there, such as the revoking client's own file, or a controller that can tell that it heard the broker to its end.

**Test.** `test_a_revocation_that_no_controller_heard_of_outlives_a_restore` in `tests/broker_core/test_core_access.py`, an expected failure.
