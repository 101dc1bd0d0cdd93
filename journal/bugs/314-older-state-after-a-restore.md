# 314: after a restore, a job whose holders are away goes on from an older state

State: open.

**Found by.** The manual, which admits it.

**Cause.** The restored ledger does not know that a later save exists, and the job's first new save outlives it. A rollback that only a
client's stamp proves does not halt the pool, and ids can overlap after two restores; those were not reproduced.

**To try.** Nothing has been tried. Unfinished jobs could wait until every host that was lending has been heard, or the administrator gives
up on it.

**Test.** `tests/broker_core/test_core_absent_holders.py`.
