# 6300: a wrong clock at boot made `daily_writes` forget the day

State: fixed.

**Found by** reading the code, and shown by a test.

**Cause.** The diary dropped or redated its hours by the wrong time, and setting the clock did not bring them back.

**Fix.** When the clock is set, the diary is made again from what was read at the start and all that was written since. The second part then counts for a whole day more.

**Test.** `test_a_clock_that_is_wrong_at_boot_forgets_none_of_the_days_writes`.
