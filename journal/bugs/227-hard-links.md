# 227: hard links that could not be restored, or were split

State: fixed, but a file with over 65,000 names is declined.

**Found by.** Independent testing of copies. A file with 65,000 names was saved and could not be restored on ext4. `rerun --resume` made two
FIFOs of one with two names.

**Cause.** A restore gives each linked inode one more name, in a scratch folder, to link from. A bundle allowed hard links only to regular
files.

**Fix.** The last name is made by renaming the scratch one. A checkpoint's bundle may link to FIFOs and symbolic links. A test of hostile
bundles had forbidden the second; it now shows that such a name is never followed.

**More names than that.** A directory in memory allows over 65,000, which independent testing showed to be called saved and then held. No
restore could make them on ext4, so such a capture is declined, with that reason.

## Attempt

With that guard taken out, a file with 65,001 names was saved from tmpfs, and its restore onto ext4 failed with `EMLINK`. The limit is ext4's own, and a second inode would not show writes through the first. `test_a_file_with_65001_names_is_saved` is expected to fail.

**Cost.** A host or client of an earlier release refuses a bundle with such a link as malformed.

**Test.** `tests/checkpoint/test_copy_hard_links.py`.
