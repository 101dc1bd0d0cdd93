# 8100: a job's end was judged before its exit with 85 had been heard of

State: fixed.

**Found by** `test_a_signal_during_the_exit_changes_nothing`, which gave an exit of 139 once under load.

**Cause.** A signal can [call off an exit with 85](../hidden-exits.md), and the program then crashes. One thread of process 1 hears of that, and another judges the end, 20 ms later at the least. Nothing made the second wait for the first.
With the listener held, the job failed with 139. Behind `| cat` it **succeeded**.

**Fix.** Before it judges an end or confirms a snapshot, process 1 signals its listener until a new wait of that is interrupted, which the kernel allows only when it has nothing left to tell. A guest does the same. An answer to a held call is now sent again if such a signal interrupts it.

**Cost.** A signal or two at each end and snapshot, and the listener's wait for a core.

**Left.** A restored job has another listener. The same wait was built for it and taken out: the case could not be forced, as the reaper's own last `open` waits for that listener. By reading, a listener that got no CPU for a whole capture of files could still object too late.

**Test.** `test_an_end_is_not_judged_before_a_starved_listener_has_heard_of_it` in `tests/runtime/test_hidden_exits.py`.
