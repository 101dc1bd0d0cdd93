# 603: the fault simulation misses stalls and stolen slots

State: open.

**Found by** a review of the checks. It passed 10,000 seeds with 401 to 418 present.

**Cause.** It checks rule 13 only within a campus, allows a save 600 s, and turns most checks off in one seed of ten.

**What was tried.** With the broker's wait for restores removed, two new jobs take far slots from displaced ones, and the oracle says nothing. That is the test.
The simulation was not widened: the bugs of this part got scripted tests on the same imitated pool instead.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.
