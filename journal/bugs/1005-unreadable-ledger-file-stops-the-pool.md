# 1005: on btrfs, one flipped bit in either of a broker's SQLite files stopped it for good

State: fixed.

**Found by** independent testing of the core, on real btrfs disks.

**Cause.** btrfs reports rot as a read error, and every read error was taken for a disk that may recover. So the sound file was never turned to. Only in the middle of a table does SQLite itself call such an error damage.

**Fix.** A file that cannot be read is damaged if the other is sound. If neither is, the broker waits as before, and gives nothing up. A salvaged or set-aside ledger that cannot be read counts as damaged too, where it would have restarted the member for ever.

**Cost.** None.

**Test.** `test_a_file_that_btrfs_will_not_read_is_mended_if_the_other_is_sound` in `tests/server/test_ledger_disks.py`.
