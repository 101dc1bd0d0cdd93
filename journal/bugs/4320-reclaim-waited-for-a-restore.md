# 4320: An owner's reclaim waited for a restore

State: fixed.

**Found by** independent testing of desktops: a job of 3 GB went on growing for 5 s. An instance's start could not be interrupted, and a restore is part of it.

**Fix.** Killing the instance cancels its restore, at no cost. **Test.** `test_a_long_restore_is_shown_as_one_and_yields_to_the_owner`.
