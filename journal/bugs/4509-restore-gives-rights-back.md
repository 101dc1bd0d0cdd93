# 4509: After a restore an old token sees others' jobs, and a replaced key is let in

State: fixed.

Found by independent testing of 0.5.0.

**Cause.** Four routes took rights from the account and not the token. A replacement was no withdrawal, so controllers did not keep it.

**Fix.** `Accounts.rights_of` decides for those routes. Replacements are logged and repeated.

**Test.** `test_core_lost_writes.py` and `test_core_rights_and_charges.py`.

**Cost.** Replacements count towards the log's 4,000 withdrawals. Those made by 0.5.0 were not logged.
