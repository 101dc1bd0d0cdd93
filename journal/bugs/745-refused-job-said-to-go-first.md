# 745: a new job that a host had refused was said to go before any new job

State: fixed.

**Found by** the fault simulation with `--crowd`, seed 1173, whose oracle took the job for a restore.

**Cause.** Once its back-off had ended, it was given a restore's reason.

**Fix.** It says that it waits for a free slot.

**Test.** `tests/site/test_site_crowded_pools.py`.
