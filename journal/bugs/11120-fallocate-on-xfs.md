# 11120: on XFS an `fallocate` had a job held that was within its `disk`

State: fixed before any release.

**Found by** independent testing of the fix of [10212](10212-fallocate-under-max-disk.md), which caused it. A job with 440 MB of 500 was held for using 555.

**Cause.** XFS gives a growing file blocks past its end. A measure excuses those only when it is over the limit by itself, and here it was over only with the call.

**Fix.** The measure for a call always excuses them.

**Test.** `test_nor_does_what_xfs_has_added_unasked` in `tests/runtime/test_refused_writes.py`.
