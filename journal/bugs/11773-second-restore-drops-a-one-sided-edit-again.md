# 11773: a second restore dropped an edit and a release that only the old ledger had made

State: fixed. It was a hole in the fix of [11564](11564-second-restore-undoes-one-sided-edits.md).

**Found by** independent testing of the fixes to restores. The first restore had the folder of a broker that was behind.

**Cause.** The backup is a common ancestor, but not the last. A value from between it and the parting counted as the pool's change.

**Fix** (`_pick` in `backup/old_choices.py`). What only the old ledger has set by hand since they parted is taken, whatever the backup says. The pool's own holds still stand.

**Test.** `test_a_change_from_between_the_backup_and_the_parting_is_neither_sides` in `tests/server/test_late_folders.py`.
