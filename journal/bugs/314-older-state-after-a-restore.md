# 314: after a restore, a job whose holders are away goes on from an older state

State: open.

**Found by.** The manual, which admits it.

**Cause.** The restored ledger does not know that a later save exists, and the job's first new save outlives it. A rollback that only a
client's stamp proves does not halt the pool, and ids can overlap after two restores; those were not reproduced.

**Weighed, and not built.** A later save that comes back after the job has committed anew cannot win, as that would take back output that was shown. So the job
must wait, and a restored ledger does not know for whom: any two hosts in different labs may be the holders, even hosts that joined after the backup. Waiting for
every known host would stop all unfinished jobs after each restore, since some desktops are always off.

**To try.** A controller that kept running has the lost record, with its MAC and its holders. It could give that back as a host gives back a save, and the job would
then be stranded on the right hosts. After a power cut the controller has forgotten it, unless it writes it down.

**Test.** `tests/broker_core/test_core_absent_holders.py`.
