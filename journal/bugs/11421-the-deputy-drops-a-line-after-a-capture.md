# 11421: the deputy dropped a host's idle line ten minutes after its last capture

State: fixed before any release. It came with `InHand`.

**Found by** independent testing of failovers. Two hosts saved a job each, and lost their lines to the deputy after 605 s. Those of two idle hosts stood.

**Cause.** Any message armed the deadline by which a silent host is given up. An idle line had never carried one, and its pings do not count.

**Fix.** Only a host that has said hello has that deadline.

**Test.** `tests/site/test_site_deputy.py`: an idle line gets no deadline from a capture.
