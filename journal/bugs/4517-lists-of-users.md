# 4517: A refused list of users is half applied, and one name makes two groups

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** Only the list's reader normalised names.

**Fix.** The broker normalises groups' names.

**Test.** `test_core_rights_and_charges.py`.

**Cost.** None.

**The list.** Only the broker checked a quota's range, and new and known users go in separate requests. The reader now checks it, and names the line (`tests/cli/test_administering_users.py`).
