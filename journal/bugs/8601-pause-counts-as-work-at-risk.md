# 8601: until the next save, a host's pause counts as work at risk

State: open. No fix was tried.

**Found by** independent testing of the core. After a pause of 25 s, `status` showed 84 s at risk for a job that had run for 59. After a kill, `history` called as much lost. Nothing is lost by it, and time limits are right.

**Cause.** The broker takes the time since the saved capture. [912](912-pause-unreported.md) mended only the dates of later captures.

**A likely fix.** The controller hears of the pause, and could tell the broker once. That needs a new field in `Note` and in the job's record. The broker cannot simply take off the time for which the host was lost, since a job that is only cut off runs on.

**Test.** The expected failure `test_nor_before_it` in `tests/site/test_site_evidence.py`.
