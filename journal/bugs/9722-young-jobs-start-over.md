# 9722: a few jobs a week start over

State: open. It costs minutes, and no answer.

**Found by** the teaching week's twin, where 1 to 7 of some 4,500 jobs a week start over. The target is none. None had anything saved. With 0.6.0 none had over 184 s of work, but one run just before it had a job that lost 2,000 s at the reboot, which was not traced.

**Cause.** A job has nothing off its host until its first capture, at 20 s, has been sent.

- **Its host vanishes first.** With 1.25% of hosts vanishing an hour, and a minute until the first save, that is about one job a week (calculated). A power cut adds those that have just started.
- **Its host is reclaimed, and sending the capture would take longer than the work in it.** The one case in 55 followed hours of seed 99101 was such. A job of 8 GB had run for 192 s when a class took its lab, and its only draft was on a neighbour. It ran again from its inputs after 27 s. Other jobs of that size waited 27 minutes for their copies.

| Option | Verdict |
|---|---|
| Always send the capture | The count falls, and the job and those behind it lose more time. |
| Capture at once on starting | It shortens the first case by 20 s and cannot end it. Every brief job would pay for a save. |
