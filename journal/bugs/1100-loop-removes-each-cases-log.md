# 1100: a loop that removes each case's log fails after a restore

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** following a lead on the repairs of [900](900-script-empties-the-log-that-it-appends-to.md). `for n in 1 2; do prog $n >>log || exit; rm log; done`, skipping its finished cases, failed with "starting again emptied" once case 2 had made a new log.

**Cause.** A log that was removed unread and made again always counts as begun anew.

**Attempt, undone** (7bff4edf). The list of logs had a number for the program that was appending, made from its arguments, folder and stdin. If the next start was seen to run that program on the old file, the script could then remove it. That served the plain loop, but not a subshell, a filter or a brief program.

Independent testing of the fix then got a wrong answer from it. In `STEP=mesh prog >>log; rm log; STEP=solve prog >>log`, saved in the second stage, the first passed for the saved program. The job succeeded without the earlier lines of `solve`. Stages can differ by their environment, by a settings file or by anything else that they read, so no such number is safe. A failure with a message is better than that.

**Weighed.** That the old file had grown is not enough either, since a `mesh` that says it is done adds to it.

**Cost.** None, as nothing was kept.

**Tests.** The expected failure `test_a_loop_may_remove_each_cases_log_once_its_program_has_continued_it` in `tests/runtime/test_logs.py`. The test after it has the case that the attempt broke.
