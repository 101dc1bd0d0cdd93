# 11308: a trial was dropped for a runner that was no longer there

State: fixed. It cost time, and no answer.

**Found by** the fault simulation on 92bbe4ae: seed 157087030 of `--long-jobs`.

**Cause.** A silent host spoke again on its old connection. The controller went by its last report from before the silence, and dropped the trial. The report that the runner had been reclaimed meanwhile came 10 ms later, so both were lost.

**Fix.** A trial gives way only to a host that has been heard for a second. It is not adopted in that second.

**Cost.** A runner that returns waits that second for its next save.

**Test.** The last of `tests/site/test_site_trials.py`.
