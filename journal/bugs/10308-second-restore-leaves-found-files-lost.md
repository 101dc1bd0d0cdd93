# 10308: a second restore left results and datasets lost that it had found

State: fixed.

**Found by** independent testing of procedures. A vault turned up after a restore. The next restore read it, warned of nothing, and left the job failed and the dataset lost. The manual then has the old folders erased.

**Cause.** The first restore wrote its losses over the only record of what had been there.

**Fix.** The table `lost-results` keeps what a job's record said. Each restore salvages those files and every lost upload that is still in use, undoes what is whole again, releases the jobs that it had held, and warns again of the rest.
Reading showed that a gap in output was not filled either, once it was in the backup.

A job that has been rerun meanwhile gets its results back and stays failed, since others may have read the rerun's. Results that a restore by 0.6.0 gave up have no row, and stay lost. Its uploads come back.

**Tests.** The first two of `tests/server/test_repeated_restores.py`.
