# 9740: a last capture is given up when its host falls silent

State: open. It costs time, and no answer.

**Found by** [the third run of 20,000 jobs](../where-the-time-goes.md#work-that-was-repeated). Of 2,358 reclaimed jobs, two repeated 80 and 100 s. Both were on one host.

**Cause.** Each had its first save queued when the owner came, and a host makes a last capture only once the one before is answered. That took two minutes. Just then the host's machine stalled for about 20 s, with the last captures unmade or unsent.
The controller took the host for lost, and restored the jobs from their first saves. A silent runner is awaited for as long as its unsaved work is worth. An instance that is known to have ended is not awaited at all.
A third job there was restored on trial, which was discarded when the host spoke again, so it lost nothing.

| Option | Verdict |
|---|---|
| Restore on trial, while the silent host may still have a last capture | Not built. The ledger must then let a rescue discard the trial of a job whose runner has ended. |
| Make the last capture at once, in place of a queued one | Not built. It would shorten the time at risk, and not end it. |

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`. The same test passes if the host stays in touch.
