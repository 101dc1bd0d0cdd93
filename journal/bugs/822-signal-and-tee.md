# 822: after a signal, `tee` doubled one file and emptied another

State: fixed.

**Found by** independent testing of the fix of [212](212-tee-doubles-and-empties.md). A script that exits between rounds summed 605 for 550, as its Node program has a handler for SIGTERM. One that stops its program by a stop file lost 80 lines of 120.

**Cause.** The host asked whether any program had a handler, which says nothing of whether it was told to stop.

**Fix.** A shell takes its signal only after a command in the foreground has ended, so that command was not cut short. One in the background may have been. Only behind a wrapper that is no shell do handlers still count.

**Wrong turn.** The call in which the shell waits would be a plainer fact, but bash waits in the same one for both.

**Cost.** None.

**Test.** `tests/runtime/test_logs.py`: `test_a_signal_cuts_a_tee_short_only_if_the_script_can_pass_it_on`.
