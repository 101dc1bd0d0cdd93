# 1090: a revoked administrator ended the review of a restored ledger

State: fixed.

**Found by** reading the fix of [1001](1001-restore-deaf-to-other-administrators.md), and then shown on a real pool.

**How it showed.** `admin` is retired. With the controller off, bob revokes eve. After a restore eve's first request ended the review, and she was served as an administrator.

**Cause.** The review took any administrator's word that nothing more was withdrawn, though she may be the one who was.

**The first fix** let only `admin`, or a sole administrator, end the review. But `admin` itself may be the one who was revoked. Waiting for every administrator would have stopped the restore of each pool that has two.

**Fix.** Only a token that is newer than the lost writes cannot have been revoked in them. So a restore issues one, in `admin.toml`, and only it is served during the review or can end it.
Administrators' older tokens keep an ordinary user's rights. Their clients may still show a lost withdrawal, which can only make the pool more careful. Revoking them outright would also have cut off the jobs and scripts of every administrator who did nothing wrong.

A recovery from a halt does the same, and gives the rights back if a controller kept running. One that was cut off cannot know what it missed, which is [706](706-restore-forgets-an-unwitnessed-revocation.md).

**Found by review of this fix.** `local up` derived its token from the pool's keys, and so had only a demoted one after such a recovery. It now takes the newest `admin.toml`.

**Cost.** Administrators need new client files after a restore.

**Tests.** `tests/acceptance/test_after_a_restore.py`, `tests/broker_core/test_core_access.py`, and the last of `tests/server/test_two_histories.py`.
