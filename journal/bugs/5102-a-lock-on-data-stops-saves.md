# 5102: A job with an exclusive lock on its data was never saved

State: fixed.

**Found by** independent testing of the core, before any release had it. Each rehearsal made no progress, and was declined.

**Cause.** It waited for the job's own lock.

**Fix.** That of [5101](5101-a-rehearsal-takes-a-lock.md).

**Tests.** `tests/snapshot/test_rehearsals_unfelt.py`.
