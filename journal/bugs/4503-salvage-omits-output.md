# 4503: `--salvage` omits the output of jobs that ended since the backup

State: partly fixed.

Found by independent testing of 0.5.0.

**Cause.** Holders delete an ended job's copies, so nothing tells the restored ledger where its output ended.

**Fix.** A job whose checkpoint is from before a recovery and has no copy left is marked `may_lack_end`, so `logs` warns and exits 1.

**Test.** `test_core_lost_writes.py`.

**Cost.** None.

**Left.** The salvaged bytes still cannot be read. There is no warning before the job is held, or after it is cancelled. Untried: take the final record from the old folder's ledger.
