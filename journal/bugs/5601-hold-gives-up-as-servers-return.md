# 5601: `hold` dropped unsaved work just as the servers returned

State: fixed. Found by independent testing of the core.

**Cause.** The client waits 10 s for a controller, and counted the time in which no broker had answered. A broker that has just returned has no controller yet, so its first answer ended the wait, and the job was held without its save.

**Fix.** Only the pauses between answers count. A `hold` may take 10 s longer after an outage.

**Test.** `tests/client/test_saves.py::test_the_wait_for_a_controller_begins_when_the_brokers_are_back`.
