# 4214: a wait starts again at each snapshot

State: fixed.

**Found by** independent testing of snapshots. `sleep 15` never ended, and nor did a terminal's read with a timeout.

**Cause.** A dump that gave up early made the agent forget the deadlines of the threads that it had not reached. VTIME was not known as a timeout.

**Fix.** A deadline is dropped only when it has passed, or its thread is seen again. VTIME is kept like any other.

**Test.** `tests/snapshot/test_unharmed_waits.py`.

**Cost.** None.
