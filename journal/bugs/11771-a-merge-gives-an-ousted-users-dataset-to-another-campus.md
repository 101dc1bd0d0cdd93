# 11771: a user was put out of another campus's group, and her dataset stayed in it

State: fixed.

**Found by** independent testing of the fixes to restores. Two campuses had a group of one name, each in its own ledger. The merge put south's user out, and north's then read her dataset. `providers add --group` did the same with no merge.

**Cause.** Only her account was changed, and a dataset has a group of its own.

**Fix** (`_end_sharing` in `core/accounts/sign_ins.py`). Whenever groups are settled, a dataset is unshared if its owner is of another campus, is not in the group, and is no administrator. It goes by the datasets and not by who is put out, as she may have left before, or her dataset may come with a later merge.

**Cost.** A guest who has left a group loses her sharing with it at the next merge, or `providers add` for her campus or that group.

**Test.** `test_an_outsiders_datasets_leave_the_group_with_her` in `tests/server/test_late_folders.py`.
