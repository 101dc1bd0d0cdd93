# 2754: a moved job's old checkpoint crossed the uplinks once for each new holder

State: fixed.

**Found by** seed 42001211 of the fault simulation, with `--networks --streams --crowd --snapshots`. A job went unsaved for 130 s after a move to another campus.

**Cause.** Its new runner had dropped its copy, and held only a delta. Each of two new holders was sent the base of 96 MB from the old campus, side by side, over a budget of 2 MB/s. Only a new capture was passed from one holder to the next.

**Fix.** Any copy but a restore's, whose sources are all on other campuses, is fed by one that is already on its way to that campus.

**Test.** That seed, in `tests/site/test_site_networks.py`. Its history changes well before the move, so it shows only that the seed now passes.
