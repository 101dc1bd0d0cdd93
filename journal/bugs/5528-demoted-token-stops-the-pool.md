# 5528: a demoted token could stop the pool again and again

State: fixed as far as it can be.

**Found by** an independent reading of 0.5.0. Each higher count of withdrawals opened the review anew, and moved the counter that far.

**Cause.** The count is not signed, and old client files must be heard.

**Fix.** It is capped at the first number of the present era, so one `broker recover` answers every count.

**Test.** `tests/broker_core/test_core_access.py`.

A client's stamp now has a MAC that covers the count too, so only a true witness can open a review (`tests/broker_core/test_core_late_changes.py`).

**Cost.** During an upgrade, a leader of 0.5.0 takes such a stamp for none.

## Attempt

Ignoring the count that comes with a stamp of 0.5.0 was built and run. The pool then let a revoked user back in, though an administrator's client had told it of the revocation, which is worse than one stop.

**Left.** A stamp that an earlier release gave out covers no count, and must still be heard. Its holder can stop the pool once for each restore, until the token is revoked. The expected failure is in `tests/broker_core/test_core_open_faults.py`.
