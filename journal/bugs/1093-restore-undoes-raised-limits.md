# 1093: a restore undid `release --time-limit`, and the job failed on its old limit

State: fixed.

**Found by** independent testing of backups. A job with 12 s was released with an hour, and saved after 15 s more. After the restore it failed at once.

**Cause.** The job's latest save came back with its running time, but without the limits under which it was made.

**Fix.** Controllers and holders keep the record's limits with the save, and the ledger raises its own to them. That covers memory, disk and cores too. Like the running time, they are not signed, and they can only rise.

A release that no save had followed was still lost at first, though the controller's list and a salvaged ledger both had it. Both now give it back (`test_limits_that_were_raised_after_the_last_save_come_back`).
An array's unstarted jobs were missed at first, as independent testing showed.

A job with no save is on no list. So a release that raises a limit is now logged as a withdrawal, which every controller keeps (`core/raises.py`). It names the jobs that it raised, and no others of the array.
Older controllers accept no new kind, so it borrows one that older brokers ignore for such a name. If every controller and ledger is lost, no record is left, as in [706](706-restore-forgets-an-unwitnessed-revocation.md), and every job is held.

**Cost.** About 60 bytes for each job in a controller's greeting, and in the notes of controllers and holders. Earlier releases ignore the fields. Each raise takes one of the 4,000 withdrawals that are kept, as a cancellation does.

**Test.** `test_a_job_keeps_the_limits_that_it_was_released_with` in `tests/acceptance/test_after_a_restore.py`, and those of limits in `tests/broker_core/test_core_lost_ends.py`. On a real pool with no salvage, an unstarted array kept its hour and succeeded.
