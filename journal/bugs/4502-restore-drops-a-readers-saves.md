# 4502: A restore restarts a reader of results in silence

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** `take_back` ignored a save that was computed from results which the ledger had lost.

**Fix.** The save and its output come back, and the job is held with the cause. Resuming unasked could mix two runs of its parent.

**Test.** `test_core_lost_writes.py`.

**Cost.** Its owner must release or rerun it.
