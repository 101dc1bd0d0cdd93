# 864: a trial that left no result took the job from a paused runner

State: fixed.

**Found by** independent testing of the fix of [406](406-failed-trial-displaces-runner.md). The runner lost 51 s of work.

**Cause.** A trial that exits with 0 is promoted at once, and results were looked for only afterwards.

**Fix.** A trial looks for its declared results before it reports its end.

**Cost.** One more walk of such a trial's directory.

**Test.** `test_a_trial_is_finishing_only_if_it_has_its_results` in `tests/host/test_host_agent.py`.
