# 1132: `check` passed a long job whose logs it had not tried

State: fixed.

**Found by** reading the code, and shown with a job that offers one safe point and empties its log at each start. `check` exited 0.

**Cause.** A log is known by its growth between the second save and the third. Without a third, as on a busy machine, that test was skipped without a word. It also saw nothing if the last start got no time to write.

**Fix.** In those cases `check` names each file in which the undisturbed run left several lines of text, and which was not seen to be continued after the restore. It exits 4 if one is among the results.

**Cost.** A sound job that is too slow for three saves, and rewrites a text file of several lines among its results, now gets 4 and needs a longer `--within`.

**Test.** `test_a_log_is_not_passed_by_a_check_that_missed_its_third_save` in `tests/cli/test_check.py`.
