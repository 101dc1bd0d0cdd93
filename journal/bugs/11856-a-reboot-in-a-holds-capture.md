# 11856: a reboot during a hold's last capture threw it away

State: fixed. It cost time, and no answer.

**Found by** independent review of [11521's fix](11521-a-hold-repeats-work.md). Forced in a scripted run, it repeated 72 s.

**Cause.** On a host that does not see signals, whatever stops the agent may have signalled the job too. Only a job that runs on for a second shows that it was not. One that was stopped for a hold, a move or a limit could not, and was given up.

**Fix.** It runs again once that capture is done, and is then captured as at any stop. A job that a reclaim has halted never runs again.

**Not built.** Trusting the capture, as for a reclaim. The job may not yet be frozen when the agent is stopped.

**Cost.** Such a stop takes a second and another capture.

**Tests.** `tests/site/test_site_slow_moves.py`, with and without the signal.

## `hold` counted a released job as held

It counted all jobs that had not ended. It now counts those that are held, and names the released. `tests/acceptance/test_planned_stops.py` shows that on real processes, and that a slow hold keeps what was done meanwhile.
