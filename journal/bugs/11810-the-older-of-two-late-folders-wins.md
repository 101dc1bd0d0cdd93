# 11810: of two late folders, the first to be merged had the last word

State: fixed.

**Found by** independent testing of restores, which saw it once with `--shares`. A test then forced it, for holds and edits too.

**Cause.** Once a folder was merged, its changes passed for the pool's own, which stand.

**Fix** (`backup/old_settings.py`, `backup/old_choices.py`). A change that is in none of the ledger's own terms gives way to a later one, unless that may be a rehearsal's. A user is compared field by field: to take the whole row for its shares would have given back a group or a role that the older folder had taken away.

**Limit.** If both changed the origins, those of the first to be merged stand, and the restore names them.

**Test.** `test_of_two_late_folders_the_later_word_stands` in `tests/server/test_late_folders.py`.
