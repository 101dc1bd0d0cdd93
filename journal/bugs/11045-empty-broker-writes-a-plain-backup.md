# 11045: a broker with an empty disk replaced an encrypted backup with a plain one

State: fixed.

**Found by** independent testing of backups. The plain one had no jobs, and the pool's keys.

**Cause.** The key is in the ledger. `rotate` took its absence for a change of key.

**Fix.** No plain backup takes an encrypted one's place. A `take` into a new folder on such a broker is still plain, and does not say "encrypted".

`rotate` also moved the latest aside before it knew that the next would fit, and once left none. It now takes the next beside it, and then renames both.

**Tests.** The last two of `tests/server/test_repeated_restores.py`.
