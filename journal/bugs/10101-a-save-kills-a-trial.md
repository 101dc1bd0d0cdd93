# 10101: `tidepool save` killed a healthy trial

State: fixed. It cost time, and no answer.

**Found by** a review of the design, and then shown by independent testing of trials. A job went on from its own disk after a reboot, its copies needed minutes, and `save` gave up after two. The job started over.

**Cause.** Only a runner's code could answer a request. A trial's took an overdue one for a reason to drop the line, so that the runner's code would get to it.

**Fix.** One step serves the top of the line, runner or trial, and answers requests before it looks at which that is ([the design](../furthest-work.md)). A lost job's request no longer keeps it from resuming either.

**Test.** `tests/site/test_site_furthest_work.py`: a save that cannot be made in time, and a hold of a trial.
