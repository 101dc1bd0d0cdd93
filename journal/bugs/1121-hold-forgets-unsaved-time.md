# 1121: a hold gives a job back the time since its last save

State: closed. Since the fix of 2303, no work that is thrown away counts against `time_limit`.

**Found by** independent testing of the core. A job that never saves, and is held and released, has its whole `time_limit` again. Its script was lost, and the bug was shown again by a test.

**Cause.** The broker closes the instance at the hold, and knows its running time only up to its last save. The host's last report reaches only the controller.

**Weighed, and not built.** The broker's own clock would charge a job for pauses and outages, and so fail it for time that it did not run. A later message from the controller
would need a new kind of change, which races with the release and which older brokers cannot read. The work that goes uncounted is also thrown away, and the owner may raise the limit at the release anyway.

**Test.** `tests/broker_core/test_core_upkeep.py` checks that it does not count.
