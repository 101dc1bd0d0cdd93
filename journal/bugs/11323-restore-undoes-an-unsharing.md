# 11323: a restore undoes an unsharing if the files had changed

State: open, and not yet attempted. It is a leak.

**Found by** independent testing of the last repairs to groups, datasets and restores. After a backup, the owner touched a file and put it again with no group. After a restore with no old folder the group read the old version.

**Cause,** by reading. The change is logged for controllers, and repeated, only if the bundle is the same, and files' times are in its digest. Binding to campuses is alike. The name could be tightened whatever its files.

**Test.** An expected failure in `tests/broker_core/test_core_datasets.py`.
