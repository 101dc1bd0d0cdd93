# 11730: any long step deposes every leader in turn

**Found by** independent testing at the stated limits, as what 10502, 10503, 11500 and 11501 had in common.

**How it showed.** Three real brokers were patched so that one submission computed for 12 s. In 45 s there were six new terms, and `submit` had no answer.

**Cause.** The leader stopped beating after 3 s without a turn of its loop, whatever the reason. Its write was then refused, and the client took the request to the next.

**Fix.** [A leader that computes is waited for](../bounded-steps.md#a-long-step-is-a-delay), which also has the costs. With the same patch, in one run:

| Fault | Outcome |
|---|---|
| A submission computes for 12 s | Answered after 12.2 s, in the same term. The controller connected again once. |
| Every hello computes for 4 s | The controller stayed at its second try, and a job ran. |
| The leader is paused just after the long step | A new term after 1.5 s |
| A submission blocks the loop | A new term after 4.5 s |

A running job kept its epoch throughout.

**Tests.** `tests/server/test_heartbeat.py` and `tests/server/test_slow_leader_link.py`.
