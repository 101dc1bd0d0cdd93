# 4517: A refused list of users is half applied, and one name makes two groups

State: partly fixed.

Found by independent testing of 0.5.0.

**Cause.** Only the list's reader normalised names.

**Fix.** The broker normalises groups' names.

**Test.** `test_core_rights_and_charges.py`.

**Cost.** None.

**Left.** A list is still half applied, since `client/user_list.py` does not check the quota's range.
