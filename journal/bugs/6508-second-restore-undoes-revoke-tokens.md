# 6508: a later restore undid `--revoke-tokens`

State: fixed.

**Found by** independent testing of restores.

**Cause.** Those revocations were not logged, since thousands would push others out of the log.

**Fix.** One withdrawal stands for them all, and a review repeats it.

**Test.** `tests/broker_core/test_core_after_salvage.py`.

**Cost.** None.
