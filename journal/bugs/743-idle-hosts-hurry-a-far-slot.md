# 743: idle hosts that suited no job let a new job take a far slot from a restore

State: fixed.

**Found by** the test of [410](410-restores-and-free-slots.md), which failed when an unrelated message changed the simulation's timing.

**Cause.** While restores wait, new jobs get only openings that have stood free for 3 s. Openings were counted by campus, so idle hosts of another kind kept
the count ripe, and a slot that came free was given away in 50 ms.

**Fix.** A host on which a slot has come free also waits out a period.

**Cost.** While a restore waits anywhere, such a slot stands idle for 3 to 6 s, as it already did on a full campus.

**Test.** `tests/site/test_site_crowded_pools.py`.
