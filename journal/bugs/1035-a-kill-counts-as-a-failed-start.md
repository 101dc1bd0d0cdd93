# 1035: a kill from outside counted as one of a job's three failed starts

State: fixed.

**Found by** the fault simulation: `python -m drills.chaos --seeds 3005112 --streams --upkeep --damage`. In a pool of two hosts, a sound job failed after two starts on the broken one and a kill on the other.

**Cause.** The manual fails a job at its third failed start. The broker counted all its faults, whatever their kind.

**Fix.** It counts failed starts.

**Cost.** A job that truly cannot start, and has had other faults, is tried up to twice more.

**Test.** `test_a_kill_does_not_count_as_a_failed_start` in `tests/broker_core/test_core_changes.py`.
