# 11140: an earlier capture replaced the note of a parked job

State: fixed. It cost time, and was never released.

**Found by** a scripted test of reboots in a row, and by independent testing of [one stop](../one-stop.md), which had brought it in.

**Cause.** A capture that has outlasted its job is parked too. While the last capture's output was on its way, the one before it passed for the job's furthest.

**Fix.** No capture is parked over a later one.

**Test.** `tests/site/test_site_furthest_work.py`: the reboots in a row.
