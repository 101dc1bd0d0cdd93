# 854: the manual promised that saves made by 0.3.0 come back after a restore

State: open, for saves that 0.3.0 made.

**Found by** `drills.procedures restore-0.3.0`: the three jobs that had saved since the backup were held, because every copy of the backed-up checkpoint was gone.

**Cause.** A save is given back with its signed record, which says where the job's output stood. Brokers of 0.3.0 signed none, and its holders kept none. Resuming from such a copy would mean guessing the output. The manual of 0.3.0 says that these jobs are held, and today's left the case out.

**What the drill asks.** Of a backup of 0.3.0, every input and every job that had ended must read back whole, and a running job must be right or be held. Of f0639de's, running jobs must resume with all their output.

**Test.** One in `tests/broker_core/test_core_absent_holders.py`: a copy without its signed record is not resumed from.

**Why it stays.** A job that had no save at the backup starts afresh. The old ledger is no help as built, since its saves are believed by their MACs too. Holding for an unsigned copy fails as in [701](701-power-cut-before-a-restore.md). The expected failure is in `tests/broker_core/test_core_open_faults.py`.

It is not silent: after a restore of a backup of 0.3.0, every unfinished job is held until its owner releases it (`test_after_a_restore_of_0_3_no_job_goes_on_unless_its_owner_releases_it`).
