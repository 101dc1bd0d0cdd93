# 11523: `save` reported success with a draft from before the request

State: fixed.

**Found by** independent testing of the core. `save` was asked during a cut, and exited 0 when that ended, though the work since the campus's last draft was not saved.

**Cause.** Another campus's controller stood in. It saved the draft before it had met the runner, and on meeting it took that moment for the safe point. The check by running time did not apply, since the request had been noted against a trial's epoch.

**Fix.** The safe point is no later than the runner's start and the capture's running time make it.

The same testing saw a hold give up at once on a campus that had just been cut off, and lose a minute of work. It now waits for a silent runner as long as it would outside a cut, also beside a trial: at least 45 s from its silence, if it had that much work at risk.

**Tests.** `tests/site/test_site_requests_in_cuts.py`.
