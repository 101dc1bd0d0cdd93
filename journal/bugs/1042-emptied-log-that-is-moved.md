# 1042: an emptied log went unnoticed if the script then moved or packed it

State: fixed.

**Found by** independent testing of the fix of [900](900-script-empties-the-log-that-it-appends-to.md). `echo heading >log; prog >>log || exit; gzip log` succeeded with 11 lines of 21.

**Cause.** A log was judged by its name, and one that had gone was the job's own affair.

**Fix.** The host holds the file itself. If that lost its saved bytes before anything read it, and was then read or moved, the job fails. One that was only removed has harmed nothing.

**Cost.** None for a script that begins its log only if it is missing.

**Tests.** `test_it_fails_whatever_it_then_makes_of_the_log_that_it_has_emptied` and the next, in `tests/runtime/test_logs.py`.
