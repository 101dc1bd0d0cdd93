# 4612: `submit` still sent part of a growing input

State: partly fixed. Found by independent testing of known bugs (2102). What is left is a [known issue](../../README.md#known-issues).

**Seen.** A job succeeded on one line of four, both with a writer that kept its file open and wrote every 6 s, and with a loop of `>>` every 3 s.

**Cause.** An open writer got a warning and 2 s. A closed one leaves nothing to see.

**Fix.** A file that another process still has open for writing after those 2 s is refused. Refusing all such files would refuse `-i .` beside an open editor, an idle database or `| tee log`, so those only warn (`files/stillness.py _is_writing`).

A file that changed in the last 20 s is watched until then if a process names it, in its arguments or script, began before the change, and computes or sleeps (`files/resting_writers.py`). That guess only lengthens the watch. The refusal rests on a change.

**Open.** Between two `>>`, neither the file nor any descriptor differs from a finished writer's, and Linux tells an ordinary user nothing of who wrote. A writer that awaits input looks just like an editor: the two tests' scripts are the same until after the submission. One that computes the name, or rests for over 20 s, is missed too. Watching every young file would slow every submission and only move the edge.

**Cost.** A folder with a running program's log in it must be copied, or sent without it. A submission waits up to 20 s beside a program that has finished a file and works on.

**Tests.** `tests/api/test_what_is_sent.py`: `test_an_input_whose_writer_only_rests_is_refused`, `test_an_input_that_a_loop_appends_to_is_watched_and_refused`, and the expected failure after them.
