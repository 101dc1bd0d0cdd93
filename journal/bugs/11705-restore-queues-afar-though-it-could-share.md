# 11705: a restore queued for an uplink, though it could have shared a host at home

State: fixed. It cost time, and no answer.

**Found by** the benchmark of a busy controller. As the controller got quicker, the slowest 1% of a power-off's restores rose from about 35 s to over 100 in some runs.

**Cause.** Cores are shared only once a whole lab is missed. A quick controller placed the first jobs before then, on a campus behind a thin uplink. They came home again only for a free slot.

**Fix.** They also come home for a share. In one run each, the slowest 1% took 30 s in place of 64. Runs differ by nearly as much.

**Test.** `test_a_restore_that_queues_for_an_uplink_shares_cores_once_its_whole_lab_is_missed` in `tests/site/test_site_sharing.py`.
