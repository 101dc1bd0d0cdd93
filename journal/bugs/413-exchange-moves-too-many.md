# 413: the exchange stopped three jobs for one lost host

State: fixed.

**Found by** independent testing of the controller. Two released jobs took the slots that running jobs gave up, so the displaced job still waited and another
was moved.

**Cause.** The move was matched with one restore, but the slot was offered by urgency alone. And a host that had been silent for 3 s counted as lost, which a
test confirmed: a pause of 15 s moved a healthy job.

**Fix.** The restore for which a job leaves goes first in the queue. A silent host counts as lost only after 45 s, as for a trial.

**Cost.** After a power cut, which looks like silence, the first exchange comes 45 s later.

**Test.** The last two tests of `tests/site/test_site_turns.py`.
