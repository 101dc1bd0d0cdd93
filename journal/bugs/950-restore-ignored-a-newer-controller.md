# 950: a restore started a saved job afresh while a controller that joined since the backup was off

State: fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** A job is queued at the backup, and then runs and saves on a campus that is enrolled later. That campus is off during the restore. `brokers --wait` exited 0,
the job started from its inputs, and its first save replaced the output that had been shown.

**Cause.** The fix for 314 relies on a review hearing every controller, but "every" meant those in the backup.

**Fix.** A controller's enrolment is logged among the withdrawals, which the other controllers keep. A recovered ledger repeats it, and so waits for that controller too, until it calls or is revoked.
The log's checks for gaps cover it like any other entry.

**Weighed.** The withdrawal of its join token was already logged, but names neither the controller nor, if the token is newer than the backup, its role. A controller's roster lists only those that are connected.

**Wrong turn.** The entry first had a kind of its own, `joined`. A controller of f0639de cannot decode that, so one `site join` during an upgrade made every old controller drop its link, five times a second,
and nothing was saved or started. Independent testing of this fix found it. The entry is now a join token's withdrawal, named CAMPUS/NAME, which every release keeps.
Not sending it to old controllers would have left a gap in their lists.

**Cost.** A restore waits for more controllers, even one that joined and was never started. So does the recovery of a halted pool: a test in `tests/acceptance/test_lost_servers.py`
kills a controller that served in the lost writes, and now has to revoke it, as the manual says.

**Tests.** `test_a_review_waits_for_a_controller_that_joined_since_the_backup` and `test_a_controller_that_is_not_yet_upgraded_keeps_all_that_a_review_needs` in `tests/broker_core/test_core_revocation_log.py`.
