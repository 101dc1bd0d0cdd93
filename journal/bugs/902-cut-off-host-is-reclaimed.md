# 902: a host that reached no broker kept an ended job while its owner was at the desk

State: fixed.

**Found by** independent testing of the fix of [408](408-host-without-a-broker.md).

**Cause.** The controller took whether a host is cut off from the one reason that it shows, and the owner's return comes first there.

**Fix.** It goes by the host's report.

**Cost.** None.

**Test.** `test_an_ended_job_leaves_it_although_its_owner_has_returned…` in `tests/site/test_site_waits.py`.
