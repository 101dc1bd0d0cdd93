# 11321: a second restore shares a withdrawn dataset again

State: open, and not yet attempted. 0.6.0 has it too, and the fixes of 11162 and 11167 miss it.

**Found by** independent testing of the last repairs to groups, datasets and restores. A dataset was shared after the backup, lost in a restore, put again and removed. A second restore with the old folder shared it again, with no warning. One that had been put again in private came back shared, under another name.

**Cause,** by reading. `without_outdated_datasets` keeps a row that both ledgers changed, and `settings_to_take` leaves it out of the warning. It could come back unshared, and be named.

**Test.** An expected failure in `tests/server/test_repeated_restores.py`.
