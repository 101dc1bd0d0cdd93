# 4505: A job succeeds with results that no broker has

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** A receipt stayed valid after the only disk with its files was given up.

**Fix.** Receipts carry a series, which changes when brokers are given up that may have written alone, or the first of two takes its mirror's ledger (that case has no test of its own). A save or end with an older receipt sends the job back to its checkpoint.

**Test.** `test_core_lost_writes.py`.

**Cost.** Such a job repeats the work since its last save.
