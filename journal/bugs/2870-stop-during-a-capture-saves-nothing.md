# 2870: an agent that was stopped during a capture saved nothing

State: fixed.

**Found by** `drills.package`, on both Debian 12 and 13, once it upgraded under a job with nothing saved. The stop met the job's first capture, and 35 s of work were lost. On a busy pool it could have been hours.
Two earlier runs had passed, with 1.6 and 2.4 s lost.

**Cause.** Whatever stops the agent may be signalling the job too, so only a capture that began a second later was trusted. A job that was being captured at that moment was simply given up.

**Fix.** That capture goes on, and is offered once the job has run for a second after it, since no signal takes effect during the pause. If the job ends first, it is never offered. If it fails, or is old by the time that it is saved, there is another.

**Cost.** Such a stop now takes up to 20 s, as others do.

**Test.** `test_a_snapshot_under_way_as_the_agent_stops_counts_once_the_job_has_outlived_its_pause` in `tests/host/test_snapshot_core.py`.

The next runs lost 13 and 15 s, against the drill's limit of 10: a job that had been saved in the last 20 s was not saved again. For a stop that is now 5 s.
The same now holds for a save that is in flight at the stop: see [one-package](../one-package.md).
