# 5530: a rerun compared each old input with each new one before it counted them

State: fixed.

**Found by** an independent reading of 0.5.0. An oversized request could stall the leader.

**Cause.** A search of a list.

**Fix.** A set. `require_whole` was suspected too, but is linear: 0.04 s for an array of 50,000 with half removed.

**Test.** The last of `tests/broker_core/test_core_lost_writes.py`.

**Cost.** None.
