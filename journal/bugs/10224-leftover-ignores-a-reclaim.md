# 10224: a failed script's worker computed for 29 s after a reclaim

State: fixed. It cost the host's owner CPU.

**Found by** independent testing of stops.

**Cause.** Once its command has failed, a job can no longer be frozen. The host kept trying, with a deadline only for declined snapshots.

**Fix.** The second of tries holds for both. A job with no process left is not stopped, so its own end still counts.

**Cost.** That attempt counts as lost with its host, and runs again.

**Test.** `tests/acceptance/test_reclaims.py`: what a failed command has left running is stopped at once.
