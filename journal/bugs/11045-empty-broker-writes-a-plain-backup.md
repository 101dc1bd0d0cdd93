# 11045: a broker with an empty disk replaced an encrypted backup with a plain one

State: fixed.

**Found by** independent testing of backups. The plain one had no jobs, and the pool's keys.

**Cause.** The key is in the ledger. `rotate` took its absence for a change of key.

**Fix.** No plain backup takes an encrypted one's place. A broker that has once taken an encrypted one notes that beside its keys, and takes no plain one into a new folder either.

`rotate` also moved the latest aside before it knew that the next would fit, and once left none. It now takes the next beside it, and then renames both.

**Tests.** `test_an_encrypted_backup_does_not_give_way_to_a_plain_one` and the next two, in `tests/server/test_repeated_restores.py`.
