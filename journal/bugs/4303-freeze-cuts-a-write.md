# 4303: after an aborted suspend or a freeze, a job succeeds cut short

State: fixed.

**Found by** independent testing of desktops. A job counted 99,520 of 119,999 rows.

**Cause.** A freezer wakes every thread, so a blocked write returns short. It sends no signal, and the host knew a suspend only by the gap between two clocks.

**Fix.** Process 1 has a thread that only sleeps (`init/sleeper.py`). If it has been woken by anything but a stop, the instance is lost. That is looked at before each save and at the end.

**Wrong guesses.** The kernel's count of failed suspends misses cgroups, and `cgroup.events` keeps no history. A thread of the agent's would miss a freeze of the job alone.

**Test.** `tests/runtime/test_frozen_sandboxes.py`.

**Cost.** A thread for each job. A freeze that cut nothing sends the job back too.
