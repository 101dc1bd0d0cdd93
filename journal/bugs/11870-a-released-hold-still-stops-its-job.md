# 11870 and 11871: a hold's second capture outlived a release, and was awaited too long

State: fixed. No release has them.

**Found by** independent testing of [the redesigned hold](11711-the-first-fix-of-holds-lost-work.md), on real processes.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 11870 | A job that was released after its hold's first save was stopped, and so was each trial. On three hosts it never ran again. | A release keeps the request, and with it the wish for a last capture. | That wish ends with the hold. |
| 11871 | The hold of a job that saves itself took 52 s, and threw 43 s of work away. | It awaited a second safe point for up to two minutes. | It waits no longer than the work that this would keep, and 20 s at most. |

The same runs showed [11910](11910-a-restore-picks-a-host-with-a-stopped-instance.md).

**Tests.** `tests/site/test_site_slow_moves.py`.
