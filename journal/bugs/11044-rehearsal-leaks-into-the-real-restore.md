# 11044: the real restore merged a rehearsal's folder, and cancelled real jobs

State: fixed.

**Found by** reading, and shown by independent testing of procedures.

**Cause.** A rehearsal's ledger looked like a restored pool's.

**Fix.** A folder is left, with its keys, if no controller has served its ledger and the pool took the backup after that folder was restored. A real restore needs every broker stopped.

**With a backup from before the rehearsal** (`backup/rehearsals.py`), nothing in the folder tells it from a real restore that took jobs before its controllers returned, and those must not be lost.
So such a ledger is never begun from. It is merged, as [a partial one](11200-a-ledger-without-its-vault.md) is, which adds its jobs and repeats no removal.
Its cancellations of older jobs wait for the review. If a controller has seen a save from after that folder was restored, the pool was running, and they are dropped. Otherwise those jobs are held. The restore names them.

**Rejected.** Leaving the folder, which loses a real restore's jobs. Stopping to ask, which refuses a restore that the manual says works. Marking the path, since a spare machine uses the same one both times.

**A fault on the way.** A restore's merge adds no write, so a folder that had never been started passed for the backup, and what had been merged into it was skipped. What each has merged now counts too.

**Cost.** After a real restore that no controller served, a repeat holds what was cancelled, unless the pool has since saved without that folder, and brings back what was removed.
A rehearsal's own jobs, datasets, holds, settings and revocations of access still come along.

**Tests.** The two named `test_a_rehearsal_…` in `tests/server/test_repeated_restores.py`.
