# 10129: a seventh reboot with no save between dropped work, and any reboot dropped a young VM

State: fixed. It cost time, and no answer.

**Found by** independent testing of reboots on thin links.

**Cause.** Each resumption from a parked capture adds a trial to the job's line, and a line of six took no more, to keep the record small. And a VM that had had no capture was not asked for one, which is [10126](10126-no-last-capture-of-a-young-trial.md).

**Fix.** A line that grows too long closes the trials just above its first, since the later ones have all of their work (`model/line.py`, `shortened`). It keeps their placements, so that a revoked host's work can still be refused.

**Cost.** The record grows by one placement for each further reboot.

**Tests.** `tests/site/test_site_furthest_work.py` and `tests/host/test_stops.py`.
