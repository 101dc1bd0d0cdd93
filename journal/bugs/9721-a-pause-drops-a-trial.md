# 9721: a pause of three seconds cost a trial hours of work

State: fixed. It cost time, and no answer.

**Found by** following every job that repeated over 25 minutes, on the teaching week's twin with seed 99101. After each of two nightly reboots a host paused for 40 s, and twelve jobs in all went back by 26 minutes to 3 hours. That was 0.08 points of those 55 hours.

**Cause.** They had resumed from their parked captures, on trial, and their saves were still queued with everyone else's. A silent runner is awaited, while a trial runs beside it. A silent trial with no draft in reach was dropped as soon as it was missed, and with it went the only copy of all its work since the last save.

**First fix.** It was awaited for a tenth of the work that only it had, and 90 s at most, while the job stood still. A longer silence still cost all that work.

**Fix.** If no draft of its line is in reach, a trial from the save starts beside it, as beside a silent runner, and the same rule says which of the two keeps the job. If only an earlier instance's is, the job waits as long as that rule would, by the trial's own work, and then goes on from that.
A line that a cut-off campus hands in also closed another campus's trial that was further. The controller now compares their latest drafts, and takes that line in only if it is ahead, or once that trial is lost.

**Test.** `tests/site/test_site_furthest_work.py`: a silent trial. `tests/site/test_site_long_cuts.py`: a line that is handed in.

| Option | Verdict |
|---|---|
| Start a trial from the save beside it, as for a runner | Chosen in the end. It was thought to need a tree, but one that starts from the save descends from nothing on the line, and can simply lie on top. |
| Go back to the parked capture when its host returns after longer | Built too. Each claim notes what was in reach, so no trial is dropped twice for one capture. |
