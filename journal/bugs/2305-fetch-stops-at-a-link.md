# 2305: on exFAT, one link or odd name kept all later results from being fetched

State: fixed.

**Cause.** Unpacking stopped at its first error, which is right on a host and wrong on a user's memory stick.

**Fix** (`files/unpack.py`). A fetch goes on past a link, name or size that the disk refuses, then names them and exits 1. A hard link becomes a copy, and a mode that cannot be set is passed over. Hosts stay strict.

**Test.** `test_a_disk_like_exfat_gets_all_that_it_can_hold_and_the_rest_is_named` in `tests/client/test_downloads.py`. It imitates the refusals, and mounts no real exFAT.
