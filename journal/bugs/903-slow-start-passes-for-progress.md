# 903: a slow start passed for getting past a failure

State: fixed.

**Found by** independent testing of the fix of [861](861-failures-forgotten-at-a-save.md). With a start of 14 s, a broken lab failed 3 of 3 sound jobs, and a failing job went between two campuses 13 times.

**Cause.** 861 allowed a fixed 10 s for a start. The next instance saved the same state after that, which cleared the record of the failure.

**Fix.** The instance that failed had started by the time of its last save, so that time is allowed twice over, up to 10 minutes.

**Weighed.** Never clearing at an instance's first save misses a program that offers once before it loads its data.

**Cost.** A failure is remembered for up to 20 minutes longer. A program that takes longer than that to start is still judged as before.

**Test.** `test_nor_does_one_that_is_slow_to_start` in `tests/site/test_site_evidence.py`.
