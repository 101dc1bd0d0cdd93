# 11323: a restore undoes an unsharing if the files had changed

State: fixed.

**Found by** independent testing of the last repairs to groups, datasets and restores. After a backup, the owner touched a file and put it again with no group. After a restore with no old folder the group read the old version.

**Cause.** The change was logged for controllers, and repeated, only if the bundle was the same, and files' times are in its digest. Binding was alike, and a removal was never logged.

**Fix** (`Dataset.tightened`). The owner's later word on a name tightens every earlier version, whatever its files. Removing a shared dataset is logged as an unsharing, and each new binding is logged.
Other files are never given a campus that they lacked. So if the two bindings have none in common, the old version keeps its own.

**Cost.** Those removals and bindings count among the 4,000 revocations that controllers keep. A removed dataset comes back as its owner's alone.

**Test.** `test_an_unsharing_and_a_binding_outlast_a_restore_whatever_the_files` in `tests/broker_core/test_core_datasets.py`.
