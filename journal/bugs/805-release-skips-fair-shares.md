# 805: released jobs skip fair shares

State: fixed.

Found by an independent record of clients' requests.

**How it shows.** A user with 1 share released 36 held jobs that had checkpoints, and took all 6 slots from a user with 100 until they had run.

**Cause.** A held job with a checkpoint stays with its campus, which looks after its copies. A release makes it `restoring` there, so it never passes the fair queue, and the controller puts it before all new jobs.

**Fix.** A release makes it `queued`, with its campus and checkpoint (`JobRecord.awaits_turn`). The campus goes on repairing its copies and does not start it. The
broker lines it up as a kind of its own, and at its turn makes it `restoring`. The turn comes with a slot on any campus. Only its own campus can start it, so
turns for far slots are counted until those jobs run, or one idle far slot would have let in the whole array.

**Wrong turns.** Leaving it `held` with a flag needed no change to controllers, but every count and view would have said `held` after a release. Refusing an
older controller's `Claim` for such a job would deadlock: its candidate takes the slot that the turn waits for. So under one, the job starts at once as before.

**Cost.** One more write to the ledger for each release, and `status` shows `queued` until the turn.

**Test.** `tests/site/test_site_releases.py`, and `tests/broker_core/test_core_shares.py`.
