# 4612: `submit` still sent part of a growing input

State: partly fixed. Found by independent testing of known bugs (2102).

**Seen.** A job succeeded on one line of four, both with a writer that kept its file open and wrote every 6 s, and with a loop of `>>` every 3 s.

**Cause.** An open writer got a warning and 2 s. A closed one leaves nothing to see.

**Fix.** A file that another process still has open for writing after those 2 s is refused. Refusing all such files would refuse `-i .` beside an open editor, an idle database or `| tee log`, so those only warn (`files/stillness.py _is_writing`).

**Open.** Between two `>>`, neither the file nor any descriptor differs from a finished writer's. A longer wait would slow every submission and only move the edge.

**Cost.** A folder with a running program's log in it must be copied, or sent without it.

**Tests.** `tests/api/test_what_is_sent.py`: `test_an_input_whose_writer_only_rests_is_refused`, and the expected failure after it.
