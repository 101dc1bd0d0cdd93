# 7406: reads that a follower passes on can exceed an uplink's budget

State: open. Found by independent review of 0.5.0 ([4701](4701-weakened-promises.md)).

**Cause.** The leader books up to three tenths of the budget for them, and nothing holds them to that.

## Attempt

The leader named each far follower's rate, and the follower paced reads by their answers' sizes (544bb6d9). Its tests passed, and independent testing on a real pool with uplinks of 20 Mbit broke it.
A size is known only once the answer has crossed. So eight reads of a 1.5 MB log still passed in under a second, and every read through that follower then stalled for over a minute while the debt was paid.
That was worse than the bug, and it was undone.

**Not built.** The leader could send large answers slowly. They would then hold the follower's 48 turns, which changes need too.

**Test.** An expected failure in `tests/broker_core/test_core_uplinks.py`, which shows the unbooked rate and measures no link.
