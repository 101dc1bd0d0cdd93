# 8202: a log goes unseen while a shell redirects its offer

State: fixed. Found by reading the fix of [8603](8603-filter-unseen-during-a-redirection.md), and then forced.

**Cause.** That fix followed only the pipes that a shell has put aside. If its stdout is a file, as by `>log`, the save does not note it. A restore from that save empties the log, and the job succeeds where it should fail.
With `printf x >&$TIDEPOOL_FD` that needs a starved shell. A script that keeps the redirection while it reads the answer always meets it. An offer through the path does not.

**Fix.** Files are followed there too, at no cost that was measured.

**Test.** `test_a_log_is_noted_while_the_shell_has_its_stdout_on_the_offers_descriptor` in `tests/runtime/test_work_in_transit.py`.
