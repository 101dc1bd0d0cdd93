# 8102: an exit with 85 saved more attributes than the next host could take

State: fixed.

**Found by** independent testing of the fixes of [4701](4701-weakened-promises.md), as a lead.

**Cause.** A snapshot is declined if a file has over 3,500 bytes of extended attributes, as ext4 may have no room for them. The checkpoint at an exit with 85 skipped that check, and would replace one that restores anywhere.

**Fix.** It is declined for the same reason, and the job starts again where it is.

**Test.** `tests/snapshot/test_extended_attributes.py`.
