# 1002: a flipped bit in the version of one SQLite file ended its broker

State: fixed.

**Found by** reading, in independent testing of the fix of 923, and then shown on a lone broker and on a mirror.

**Cause.** The version was checked before the file was judged, and an unknown one was taken for a later release's.

**Fix.** It is damage if the other file is sound. Otherwise it is refused as before, and a later release's folder is refused by its `format` file first.

**Cost.** None.

**Test.** `test_a_flipped_version_in_one_file_is_mended` in `tests/server/test_two_disks.py`.
