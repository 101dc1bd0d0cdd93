# 912: a pause of a host counted as running time and as work at risk

State: fixed.

**Found by** independent testing of the core. A job with 6 s of work failed its limit of 50 s after a pause and then a loss, and after a pause alone `status` dated the next save 40 s too early.

**Cause.** The instance's clock stands still in a pause, but the controller learnt that only from its next report. A host that wakes on its old connection sends none until its next capture.

**Fix.** The controller asks for one. Until it comes, no time since the silence is counted.

Independent testing of that fix found that a capture within a second of the waking was still dated before the pause, since it looks like a report that was held up. So a host now reports for how long its clock has stood still,
and the controller believes that at once. Reports of older hosts are judged as before.

**The checker.** `promises-mayhem` (seed 923103) then failed its check of the work at risk. A host was paused for 8 s just after a capture, and woke under another controller, which showed the 1.5 s that the job had really run.
The checker counted the pause as running, and now leaves out the time for which the drill paused that host.

**Cost.** One message for each instance of a host that was silent.

**Test.** The last three of `tests/site/test_site_evidence.py`.
