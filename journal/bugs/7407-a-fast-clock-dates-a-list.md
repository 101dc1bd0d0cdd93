# 7407: a clock that was once ahead made a controller's list seem current for good

State: fixed.

**Found by** reading the fix of [5520](5520-restore-reruns-an-ended-job.md).

**Cause.** The list's date was the greatest time of any save. After a restore, a save that the list had just missed was then taken for one of an ended job, and its job was held.

**Fix.** The date follows the saves that the controller sees made, downwards too.

**Test.** `test_a_clock_that_was_once_ahead_does_not_make_it_seem_later`.

**Cost.** None known.
