# 9740: a last capture is given up when its host falls silent

State: fixed. It costs time, and no answer.

**Found by** [the third run of 20,000 jobs](../where-the-time-goes.md#work-that-was-repeated). Of 2,358 reclaimed jobs, two repeated 80 and 100 s. Both were on one host.

**Cause.** Each had its first save queued when the owner came, and a host makes a last capture only once the one before is answered. That took two minutes. Just then the host's machine stalled for about 20 s, with the last captures unmade or unsent.
The controller took the host for lost, and restored the jobs from their first saves. A silent runner is awaited for as long as its unsaved work is worth. An instance that is known to have ended is not awaited at all.
A third job there was restored on trial, which was discarded when the host spoke again, so it lost nothing.

**Fix.** The ledger is not told of such an end while its host is silent and may have a capture. The job is restored on trial, as beside any silent runner, and that trial is dropped if a capture with more work comes into reach ([the design](../furthest-work.md)).

| Option | Verdict |
|---|---|
| Restore on trial, while the silent host may still have a last capture | Chosen. The trial is dropped first, so the ledger needs no new rule. |
| Make the last capture at once, in place of a queued one | Not built. It would shorten the time at risk, and not end it. |

**Test.** `tests/site/test_site_open_bugs.py`: a last capture that is held up, with and without the silence.
