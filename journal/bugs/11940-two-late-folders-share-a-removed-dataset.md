# 11940: with two late folders, a dataset that its owner had removed came back shared

State: fixed. It was a hole in the fix of [11811](11811-a-removed-dataset-comes-back-shared.md).

**Found by** independent testing of the fixes to restores. Each folder had a put of the name, and the owner had then removed it in the pool that went on. A colleague's job read the later version.

**Cause.** The pool's removal counted only while it had no dataset of that name, and the first folder brought one back.

**Fix** (`merged_datasets` in `core/recovery/merged_datasets.py`). A removal also unshares every version that was put before it, whatever has the name now.

**Cost.** The two ledgers' clocks decide which came first.

**Test.** `test_a_removal_unshares_the_versions_of_every_late_folder` in `tests/server/test_late_folders.py`.
