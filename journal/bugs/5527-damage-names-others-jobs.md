# 5527: a host's line named other users' jobs

State: fixed.

**Found by** an independent reading of 0.5.0. Any user saw whose files a disk had damaged.

**Cause.** Only the reason for a bench was hidden.

**Fix.** Only an administrator sees the job's id.

**Test.** `tests/broker_core/test_core_access.py`.

**Cost.** None.
