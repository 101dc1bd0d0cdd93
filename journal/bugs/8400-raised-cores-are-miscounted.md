# 8400: a job whose cores a restore had raised was counted with its old ones

State: fixed.

**Found by** the core tests' comparison of a leader's memory with its ledger, in a new test of [1093](1093-restore-undoes-raised-limits.md).

**How it showed.** The leader counted one slot for a job of two cores. It would have taken off two at the job's end, so the user's share was wrong until the next term.

**Cause.** A short cut for saves skipped the counts whenever a record kept its state and campus.

**Fix.** It must keep its needs too.

**Cost.** One comparison for each save.

**Test.** `test_a_job_whose_cores_come_back_is_counted_with_them` in `tests/broker_core/test_core_lost_ends.py`.
