# 6802: a time limit or a stopping agent did not wait for a long check

State: fixed. Since 0.6.0 [a shutdown waits too](../reboots.md).

**Found by.** Independent testing of the core, with [6800](6800-captures-reread-all-data.md). A time limit's last save was missed behind a capture of 63 s.

**Cause.** No save counts until the job's software and data are checked, and no capture begins until the one before has been. Since 6800 that is slow only if the job has had much of them open since the previous capture.
A stopping agent gave up after 20 s, whatever it was doing. Only unsaved work was lost.

**Fix.** A time limit waits up to ten minutes for the check, while the job runs on. A stopping agent adds the checks' time to its 20 s, up to ten minutes too, and asks systemd for that time each second.
It does neither while the machine shuts down: the owner waits no longer than before, and that may cost unsaved work as any lost host does.

**Wrong guess.** The expected failure asked for a second capture beside the check. That would have saved nothing, since the second rests on the same reads as the first, and needs the same check. It was replaced by a test on a pool.

**Cost.** Stopping or restarting the service takes as long as the checks. A unit from 0.5.0 lacks `NotifyAccess`, so systemd kills that agent after 30 s until the unit is installed again.

**Tests.** `tests/acceptance/test_stopping_behind_a_check.py` and `tests/host/test_last_save_behind_a_check.py`. The talk with systemd was tested only against a stand-in, and a time limit only in the core and the simulation.
