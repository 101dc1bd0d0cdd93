# 769: `backup verify` as root made a backup of 0.3.0 unreadable to its owner

State: fixed.

**Found by** independent testing of the operator's tools.

**Cause.** Opening a vault adds the second format marker if it is missing, and rewrites the first. Root wrote both with mode 0600, and every later `backup take` by the service's user failed.

**Fix.** Only a folder's owner mends its markers. The note that a restore leaves is readable by all, inside a folder that is not.

**Test.** `test_reading_another_users_vault_of_an_earlier_release_leaves_it_as_it_was` in `tests/vault/test_vault_damage.py`.
