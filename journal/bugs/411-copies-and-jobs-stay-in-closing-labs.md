# 411: copies and jobs did not leave closing labs and drained hosts

State: fixed.

**Found by** independent testing of the controller. A quiet job's copies went off with their labs, and it was stranded. A held job's copy never left a drained
host, though another lab came on. A job stayed on a closing campus beside an idle one.

**Cause.** The choice of holders compared the time without setting a timer, and nothing woke a job that had found no better holder. A move looked for slots only
on its own campus.

**Fix.** The comparison sets its timer, a holder that must go is looked at every 10 s, a new plan wakes every job, and every job is reconciled once a minute
whatever happens. A move before a closing may cross to another campus if its copy takes under half the time left, and gives way to the last save. Two twins
turned up. A held job's copy would not cross an uplink that was too thin for saves that it no longer made. And a copy that had to leave went at background
priority, which a busy link never serves.

**Cost.** One reconciling a minute for each idle job. If every lab closes at once, nothing is tried, as no lab is better.

**Test.** `tests/site/test_site_leaving.py`.
