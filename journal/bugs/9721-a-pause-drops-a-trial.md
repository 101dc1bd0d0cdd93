# 9721: a pause of three seconds cost a trial hours of work

State: fixed. It cost time, and no answer.

**Found by** following every job that repeated over 25 minutes, on the teaching week's twin with seed 99101. After each of two nightly reboots a host paused for 40 s, and twelve jobs in all went back by 26 minutes to 3 hours. That was 0.08 points of those 55 hours.

**Cause.** They had resumed from their parked captures, on trial, and their saves were still queued with everyone else's. A silent runner is awaited, while a trial runs beside it. A silent trial with no draft in reach was dropped as soon as it was missed, and with it went the only copy of all its work since the last save.

**Fix.** It is awaited for a tenth of the work that only it has, and 90 s at most. If its host is really gone, that is the price. A host that is known to be dead is not awaited.

| Option | Verdict |
|---|---|
| Start a trial from the save beside it, as for a runner | A line is one chain, so that closes the first. It would have to be a tree. |
| Go back to the parked capture when its host returns after longer | Not built. Where that capture's host has no slot and there is no broker, the job could be dropped and tried without end. |
