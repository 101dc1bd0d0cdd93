# 765: rot in a shared file was mended under one name, and `brokers --wait` then allowed a wipe

State: fixed.

**Found by** independent testing of the fixes of 303 and 304.

**How it showed.** 60 tasks had one result, which was one file with 60 names. It rotted on two brokers. No vault was said to lag while 50 and 43 names still led to the rotten file, and a wipe of the third lost 43 results.

**Cause.** Damage was noted by name.

**Fix.** Before a file's damage counts as mended, the user's other names for that blob are checked, and those that are rotten are noted too (`Disk.check_namesakes`). The broker lags until all are mended.

**Cost.** One `stat` for each of that user's namespaces, for each damaged file.

**Test.** `test_rot_that_is_found_under_one_name_of_a_shared_file_is_mended_under_all` in `tests/vault/test_vault_damage.py`.
