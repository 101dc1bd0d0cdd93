# 423: several waits without an end, seen once or read in the code

State: partly fixed.

**Found by** reading the code, and single runs. The list had seven: a leader that reaches only etcd, a controller that reaches no host, a grace period that
restarts a dead campus's 5 minutes, two holders cut off from each other, a drained job with a slow copy, a revoked runner's draft, and results behind a full
uplink.

**Cause.** For the holders, see [409](409-restore-sticks-to-one-holder.md). A drained job takes another campus's slot only if its copy would arrive within 120
s, since it is not saved while it moves.

**Fix.** The two holders are fixed with 409. The drained job was reproduced and is open: it needs a copy sent ahead while saves go on. The other five were not
tried.

**Test.** `tests/site/test_site_second_tries.py` for the holders. The drained job is an expected failure in `tests/site/test_site_open_bugs.py`.
