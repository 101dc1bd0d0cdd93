# 907: a guest was held for the pool's copies of its logs

State: fixed.

**Found by** independent testing of the fixes of [809](809-guest-exit-85-empties-log.md) and [814](814-guest-held-for-deleted-files.md), which caused it together.

**Cause.** The copies were discounted only once all were made, and the drive was reported meanwhile.

**Fix.** There is no look at the drive while they are made.

Independent testing of that fix found the same at a guest's end, where the copies, the files and their parcel together passed the sandbox's own limit. The copies are now removed first.

**Cost.** One more sync at a guest's end.

**Test.** `tests/vm/test_guest_drive.py`.
