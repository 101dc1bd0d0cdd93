# 11735: parents times reruns of their whole array

State: open, not attempted.

**Found by** an independent review of the fix of 11501, on the core alone. An array of 10,000 was cancelled and rerun whole. Then one job named each of its jobs in `after`.

| Reruns | That submission | The next rerun |
|--:|--:|--:|
| 1 | 0.14 s | 0.13 s |
| 5 | 0.30 s | 0.28 s |
| 20 | 0.83 s | 0.86 s |

**Cause.** Each parent lists all of its own runs when it is made. The index of 11501 only spares it other jobs' reruns. A fix would make parents in slices.

It is [a delay](../bounded-steps.md#a-long-step-is-a-delay), and deposes no leader. To name the array itself costs one parent.

**Test.** An expected failure in `tests/broker_core/test_core_many_reruns.py`.
