# 4409: a restore waited for data from one slow desktop

State: fixed.

**Found by** independent testing of campuses.

**Cause.** Only checkpoints' transfers were measured, so inputs could crawl until the candidate timed out.

**Fix.** The guest reports a crawl after 3 s of waiting. If the whole would take over 10 s and the vault's way is far quicker, the controller gives that sharer up. The finder's restore then took 6 s.

**Test.** `tests/site/test_site_slow_sharers.py`.

**Cost.** If the slow end is the guest's, up to three sharers are given up in vain, and the inputs may cross an uplink again.
