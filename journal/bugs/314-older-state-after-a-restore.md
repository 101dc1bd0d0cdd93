# 314: after a restore, a job whose holders were away went on from an older state

State: fixed, unless the job's controller has lost its disk too.

**Found by.** The manual, which admitted it.

**Cause.** The restored ledger did not know that a later save existed, and the job's first new save outlived it. A rollback that only a
client's stamp proves was said not to halt the pool, and ids to overlap after two restores; those were not reproduced.

**Weighed, and not built.** A later save that comes back after the job has committed anew cannot win, as that would take back output that was shown. So the job
must wait, and a restored ledger does not know for whom: any two hosts in different labs may be the holders, even hosts that joined after the backup. Waiting for
every known host would stop all unfinished jobs after each restore, since some desktops are always off.

**Fix.** A controller has the lost record, with its MAC and its holders. Its hello now lists every job's latest save, and a recovered ledger takes those back as it does from holders.
A review already waits for every controller, so no job starts first. The job is then stranded on the right hosts. Controllers and holders that joined since the backup were
missed at first (950, 951). The list is also written to the controller's disk every 2 s (`site/saves_file.py`), for a restore after a power cut.

**Not covered.** If a job's controller is lost with the brokers, or loses power within 2 s of the job's last save, while the holders stay off, nothing in reach knows of that save. In the second case the job waits for the holders of the save before.

Holding every job after a restore that has lost one controller was weighed. A job that was queued at the backup may have run on any campus, so all would be held, and a release with the holders off would lose the same save.

**Cost.** About 500 bytes for each saved job in each hello, and in a file that is rewritten while saves go on.

**Tests.** `tests/broker_core/test_core_absent_holders.py`, with an expected failure for what is not covered, and `tests/acceptance/test_restore_without_holders.py`.
