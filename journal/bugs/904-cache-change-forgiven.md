# 904: a change to cached software was forgiven once it was undone, and its top folder was never checked

State: fixed.

**Found by** independent testing of the fix of [224](224-cache-checked-by-content.md). A program that was moved away and put back, as by a virus scanner, let a job succeed with the host's own of that name.

**Cause.** The fix rested on "damage stays". Other change times only led to a new reading, and were adopted if that was right. And the walk leaves out the folder itself.

**Fix.** Any change time that differs is damage, and the folder's own counts.

**Cost.** A harmless change, such as a relabelling, now unpacks the folder again, and sends its jobs back to their checkpoints.

**Test.** `test_unpacked_software_is_checked_for_more_than_its_content` in `tests/host/test_troubled_disks.py`.
