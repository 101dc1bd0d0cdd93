# 907: a guest was held for the pool's copies of its logs

State: fixed.

**Found by** independent testing of the fixes of [809](809-guest-exit-85-empties-log.md) and [814](814-guest-held-for-deleted-files.md), which caused it together.

**Cause.** The copies were discounted only once all were made, and the drive was reported meanwhile.

**Fix.** There is no look at the drive while they are made.

**Cost.** None.

**Test.** `tests/vm/test_guest_drive.py`.
