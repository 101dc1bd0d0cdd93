# 740: a save went on crossing a thin uplink after a near holder had come back

State: fixed.

**Found by** the fault simulation with `--crowd`, seed 259: a job that could be saved on its own campus was not, for 130 s.

**Cause.** Holders were improved only between saves, and a queued first copy was compared only by its lab's link. A job whose state had grown stayed behind the uplink.

**Fix.** If what is left would take longer across the uplink than a whole copy at home, a holder at home takes its place. Restores had that rule, and now share it.

**Wrong turns.** At first this held for repairs too. A far host that had been chosen for an export was then swapped out and in for ever (seeds 5053 and 5559).

**Cost.** The bytes that had crossed are wasted.

**Test.** `tests/site/test_site_crowded_pools.py`.
