# 2301: an upgrade from lab to lab failed a sound job

State: fixed.

**Found by** independent testing.

**Cause.** The second opinion went to a new lab, which was the next to be upgraded.

**Fix.** A job that has failed at two different points goes back to a lab that it has tried. It fails once one lab has seen it fail twice.

**Test.** `tests/site/test_site_rolling_upgrades.py`.

**Cost.** With `retries = 0` in the simulation, a job that always failed at once had two tries, and one that failed by chance had two to six. The manual at first allowed only two.
