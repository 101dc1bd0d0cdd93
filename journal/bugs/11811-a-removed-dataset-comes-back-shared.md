# 11811: a dataset that was removed in one late folder came back shared from another

State: fixed.

**Found by** independent testing of restores, which saw it once. A test then forced it.

**Cause.** A removal unshared the versions that were merged after it, but not one that the pool had already.

**Fix** (`_unshared_by_removals` in `backup/old_settings.py`). An old ledger's removal unshares any version from before it. The files stay.

**Test.** `test_of_two_late_folders_the_later_word_stands` in `tests/server/test_late_folders.py`.
