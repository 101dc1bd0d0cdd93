# 823: a list that was made anew through `tee` went stale at every other start

State: fixed.

**Found by** independent testing of the fix of [212](212-tee-doubles-and-empties.md). The job computed a, b, c, c, c, and would never have ended.

**Cause.** The record that a file had been replaced was dropped at a save, so the next start but one took it for a finished stage's log. The first test had just the number of starts that hid this.

**Fix.** That record is carried on.

**Cost.** None.

**Test.** `tests/runtime/test_logs.py`: the case of four starts in `test_a_file_has_what_the_job_meant_after_exits_with_85`.
