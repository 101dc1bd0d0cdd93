# 406: a trial that failed took the job from a paused runner

State: fixed.

**Found by.** Independent testing of the controller. A trial on a host that lacked a program exited with 127, was promoted, and cost the
runner a minute of work.

**Cause.** A trial that is finishing is promoted at once, and its report does not say how it ended. The host kept back only trials that were
killed or could not start.

**Fix.** The host gives up every trial that does not exit with 0, or reaches its time limit. The controller then waits for the runner as
long as it would without a trial. Adding the outcome to the report would have put the same rule in two places.

**Cost.** A job that really fails just after its checkpoint, on a silent host, fails up to a trial's length later.

**Test.** `tests/site/test_site_evidence.py::test_a_trial_that_fails_takes_nothing_from_a_paused_runner`.
