# 2204: after a power cut of everything, queued jobs took saved jobs' slots

State: fixed.

**Found by** cutting the power of a full pool that had as many jobs queued. One to four of 24 saved jobs were left waiting, against rule 13.

**Cause.** A job joins the queue for slots only once its runner is given up and a copy is in reach. The first hosts to return bring free slots and neither of those, so their controller offered the slots to the broker.

**Fix.** A job whose runner is unheard, whose last capture is being rescued, or whose copies are out of reach now counts against its campus's openings. If its runner is back and its campus is full, it counts against the pool's (`Load.slots_wanted`).
That ends 45 s after the hosts have stopped arriving, so that a job that is stranded for days keeps no slot idle.

**A wrong guess.** The first test passed without the fix. Its hosts kept their own captures on disk, so each restored its job at once.

**Tests.** `tests/site/test_site_blackout.py`.
