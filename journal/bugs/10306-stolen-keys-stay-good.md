# 10306: stolen keys stayed good

State: fixed.

**Found by** independent testing of procedures.

**A restore after a new key.** It put the backup's own row of its broker over the later ledger's, in case that had been revoked. So the old key came back, into a ledger that had already been purged, and with a used token it fetched the pool's new keys.
The row now has no key if the pool's has changed.

**`backup encrypt FILE --replace`** with the present file changed nothing and reported success. It is now refused. The code is not `conflict`, for which the command deletes a file that it has just made.

**Tests.** `test_a_backup_from_before_a_new_key_does_not_bring_its_brokers_key_back` in `tests/server/test_repeated_restores.py`, and `tests/acceptance/test_encrypted_backups.py`.
