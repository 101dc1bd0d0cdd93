# 1100: a loop that removed each case's log failed after a restore

State: fixed where the host sees the program go on. The rest fails as before, with its message.

**Found by** following a lead on the repairs of [900](900-script-empties-the-log-that-it-appends-to.md). `for n in 1 2; do prog $n >>log || exit; rm log; done`, skipping its finished cases, failed with "starting again emptied" once case 2 had made a new log.

**Cause.** A log that was removed unread and made again always counted as begun anew.

**Fix.** The list of logs has a number for the program that was appending, made from its arguments, folder and stdin. If the next start is seen to run that program on the old file, and the file still has its saved end when it is removed, the script is done with it.

**Weighed.** That the old file had grown is not enough. In `mesh >>log; rm log; solve >>log`, a `mesh` that says it is done adds to it, and the lines of `solve` are then lost.

**Still open.** A subshell or a filter (`| tee -a log`) looks the same in each stage, and a program that ends between two of the host's looks is not seen. Such a loop still fails. A log for each case avoids that.

**Cost.** A few more reads of procfs at each look. The number takes the place of a constant 1 in the list, so its form is the same.

**Tests.** `test_a_loop_may_remove_each_cases_log_once_its_program_has_continued_it`, the test after it, and the expected failure after that, in `tests/runtime/test_logs.py`.
