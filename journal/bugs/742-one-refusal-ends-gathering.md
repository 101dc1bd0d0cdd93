# 742: one refusal or reclaim ended the gathering of cores for a job

State: fixed.

**Found by** reading the controller's state in seed 225 of the fault simulation with `--crowd`.

**Cause.** A job that a host had refused claimed no slot, and no host on which it had been lost was kept for it, for up to an hour. Smaller jobs took every slot meanwhile.

**Fix.** Both last only while the job backs off from that host. That doubles with each failure, so a job that is always refused still keeps little from others.

**Wrong turns.** At first a host was also kept for a job that was waiting for a second opinion from another, and stood idle (seed 5092).

**Test.** `tests/site/test_site_crowded_pools.py`.
