# 11321: a second restore shares a withdrawn dataset again

State: fixed. 0.6.0 has it too, and the fixes of 11162 and 11167 missed it.

**Found by** independent testing of the last repairs to groups, datasets and restores. A dataset was shared after the backup, lost in a restore, put again and removed. A second restore with the old folder shared it again, with no warning. One that had been put again in private came back shared, under another name.

**Cause.** A merge took the other ledger's version as it was, whatever its owner had said of that name since. The warning left datasets out.

**Fix** (`recovery/merged_datasets.py`). The rule of [11323](11323-restore-undoes-an-unsharing.md) covers merges too, those of a given-up broker included. A version that comes back is tightened by a later version, by a removal, and by each later unsharing or binding in the log. The restore names it.

**Rejected.** Dropping a version whose name was removed. It may hold other files, which their owner has nowhere else.

**Cost.** An older version that comes back under a number is bound to the later one's campuses too. One test expected otherwise, and was changed.

**Tests.** `test_a_second_restore_does_not_share_a_dataset_that_was_withdrawn_since` in `tests/server/test_repeated_restores.py`, and the last of `tests/broker_core/test_core_datasets.py`.
