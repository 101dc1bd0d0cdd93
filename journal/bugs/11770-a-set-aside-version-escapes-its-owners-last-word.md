# 11770: a version that a restore kept beside a dataset was shared and unbound

State: fixed. It came from the fix of [11562](11562-a-rehearsal-replaces-a-real-dataset.md), and was never released.

**Found by** independent testing of the fixes to restores. The owner had made a dataset private and bound it. A late folder's version came back under another name, and a colleague's job read it.

**Cause.** It was renamed before the merge, and her later word was looked up by name. A word that a controller brought later missed every renamed version likewise.

**Fix** (`Dataset.aside` and `Dataset.precedes` in `core/schema.py`). Whatever a merge renames is private. It still counts as a version of its first name, so later bindings reach it. Times order the versions of two ledgers, as well as numbers.

**Cost.** Its owner must put it again to share it.

**Test.** `test_a_version_that_is_kept_beside_a_dataset_is_private_and_bound_with_it` in `tests/server/test_late_folders.py`.
