# 4503: `--salvage` omits the output of jobs that ended since the backup

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** Holders delete an ended job's copies, so nothing tells the restored ledger where its output ended.

**Fix.** A job whose checkpoint is from before a recovery and has no copy left is marked `may_lack_end`, so `logs` warns and exits 1.

**Test.** `test_core_lost_writes.py`.

**Cost.** None.

## Reading the old ledger

`--salvage` now reads a copy of each old folder's ledger, SQLite's or etcd's, and takes the furthest that went on from the backup (`backup/old_ledgers.py`).
It gives each unfinished job its latest save and holders, gives one that has ended all its output, and repeats the withdrawals. Controllers are heard as before.
An ended job is still held, and a release takes its output back to its checkpoint. With no ledger to read, `logs` warns from the end of the review ([5521](5521-cancel-hides-lost-output.md)).

It costs a copy of each ledger during the restore. The tests are `tests/acceptance/test_salvaged_ledgers.py` and `test_core_lost_ends.py`.
`test_restored_checkpoints.py` had expected `logs` to exit 0 for a failed job whose last line was lost, and now expects 1.
