# 1090: a revoked administrator ended the review of a restored ledger

State: fixed where `admin` had been retired. Open for a revocation of `admin` itself.

**Found by** reading the fix of [1001](1001-restore-deaf-to-other-administrators.md), and then shown on a real pool.

**How it showed.** `admin` is retired. With the controller off, bob revokes eve. After a restore eve's first request ended the review, and she was served as an administrator.

**Cause.** The review took any administrator's word that nothing more was withdrawn, though she may be the one who was.

**Fix.** Another administrator's word ends the review only if she is the only one. Otherwise it counts only when it shows a lost withdrawal, and the review ends with `admin.toml`, which nobody can have revoked.

**Cost.** One more command in the restore of a pool that has retired `admin`, has several administrators, and whose controllers were all restarted.

**Still open,** by reading. If `admin` itself was revoked unheard, its request ends the review, until the one who revoked it calls and so opens it again. Waiting for every administrator was not built: it would stop
the manual's restore in each pool that has a second one. An administrator who is newer than the backup is no witness at all ([706](706-restore-forgets-an-unwitnessed-revocation.md)).

**Tests.** The first two of `tests/acceptance/test_after_a_restore.py`, and an expected failure in `tests/broker_core/test_core_access.py`.
