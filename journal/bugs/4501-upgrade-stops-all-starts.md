# 4501: After the upgrade from 0.4.0 no queued job starts

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** A volume stores its jobs' demand as the release that packed it saw it. They were queued under that and taken out under today's, so a stale place broke every round of dispatch.

**Fix.** Packed jobs are queued under the demand of their own submission.

**Test.** `test_core_lost_writes.py`.

**Cost.** A new leader opens each volume of queued jobs once. This was not measured.
