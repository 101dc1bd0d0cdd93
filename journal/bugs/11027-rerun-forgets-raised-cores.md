# 11027: a rerun forgot the cores that `release` had raised

State: fixed.

**Found by** independent testing of reruns. The job ran on one core again, with no word.

**Cause.** `Runs.with_latest_limits` carried memory, disk and time, and left out the fourth limit.

**Fix.** It carries cores. A VM keeps those of its spec, as it does its memory.

**Test.** `tests/broker_core/test_core_reruns.py`.
