# 11464: `tail -f` joined two lines after a restore that went back over 1 MB

State: fixed. It came with the first fix of [10430](10430-tail-skips-and-repeats.md), and was never released.

**Found by** independent testing of the later fixes to `tail -f`.

**How it showed.** A log went back 2.8 MB. Half of line 4468 was shown joined to line 7051.

**Cause.** The follower remembers the last megabyte that it has shown, and passes over that when the job writes it again. That megabyte began in mid-line.

**Fix.** What is remembered begins at a line's start. With lines of over a megabyte it still may not, and up to two are remembered.

**Test.** `test_a_restore_to_before_what_is_remembered_joins_no_two_lines`, which failed before.
