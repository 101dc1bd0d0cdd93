# 7306: a stray monitor could fail its job on a busy host

State: fixed.

**Found by** a chance failure of `test_a_stray_monitor_neither_fails_nor_holds_its_job`.

**Cause,** from reading. A monitor's `sleep` that ended during a look had no counts left, which passed for having run programs. So the job seemed to be still at work.

**Fix.** A process that has gone is no worker.

**Test.** `test_a_monitors_child_that_ends_during_a_look_is_no_worker`.

**The ended command,** as independent testing found, stays a zombie under snapshots, and passed for a worker too. So there no monitor that logs was ever killed as one. A zombie no longer counts (the last test of `tests/snapshot/test_snapshot_contract.py`).
