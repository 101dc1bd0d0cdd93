# 1093: a restore undid `release --time-limit`, and the job failed on its old limit

State: fixed, where a controller's list or a salvaged ledger has the limits. What is left is a [known issue](../../README.md#known-issues).

**Found by** independent testing of backups. A job with 12 s was released with an hour, and saved after 15 s more. After the restore it failed at once.

**Cause.** The job's latest save came back with its running time, but without the limits under which it was made.

**Fix.** Controllers and holders keep the record's limits with the save, and the ledger raises its own to them. That covers memory, disk and cores too. Like the running time, they are not signed, and they can only rise.

A release that no save had followed was still lost at first, though the controller's list and a salvaged ledger both had it. Both now give it back (`test_limits_that_were_raised_after_the_last_save_come_back`).
An array's unstarted jobs were missed at first, as independent testing showed. With neither list nor ledger, the release is gone like any other change since the backup. That is the expected failure of `test_an_arrays_unstarted_jobs_keep_their_raised_limits`.

**Cost.** About 60 bytes for each job in a controller's greeting, and in the notes of controllers and holders. Earlier releases ignore the fields.

**Test.** `test_a_job_keeps_the_limits_that_it_was_released_with` in `tests/acceptance/test_after_a_restore.py`.

## Attempt

Built, landed and undone: logging each release that raises a limit as a withdrawal, which every controller keeps. That passed the expected failure, and a real restore kept an unstarted array's limit.
But independent testing released 4,100 jobs by name. That pushed a revocation out of the 4,000 withdrawals that are kept, and the revoked token worked again after the restore.
