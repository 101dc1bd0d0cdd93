# 5528: a demoted token could stop the pool again and again

State: fixed as far as it can be.

**Found by** an independent reading of 0.5.0. Each higher count of withdrawals opened the review anew, and moved the counter that far.

**Cause.** The count is not signed, and old client files must be heard.

**Fix.** It is capped at the first number of the present era, so one `broker recover` answers every count.

**Test.** `tests/broker_core/test_core_access.py`.

**Cost.** None.

**Left.** Such a token can still do it once for each restore, until it is revoked. A true count from a released client's file looks the same.
