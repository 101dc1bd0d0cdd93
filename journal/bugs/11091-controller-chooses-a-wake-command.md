# 11091: a controller could run any command on its hosts, outside the sandbox

State: fixed.

**Found by** reading, when [waking](../waking.md) was built.

**Cause.** The order carries the lab's `wake_command` through the controller, and a host ran what it was sent.

**Fix.** A host first asks the leading broker for that lab's command, and runs the order's only if it is the same. It refuses names and cards that no host can have, since commands pass them on.

**Rejected.** Turning commands off by default, which stops every lab's waking. A signature on the order, which a controller could replay after the command had been changed.

**Cost.** One request for each order that wakes a host. Under a leader of 0.6.0, an upgraded host runs no command.

**Test.** `test_a_controller_cannot_choose_what_a_host_runs` in `tests/acceptance/test_sleeping_labs.py`.
