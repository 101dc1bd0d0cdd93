# 5302: jobs share locks on the host's own files

State: a limit. What is left is a [known issue](../../README.md#known-issues).

**Found by.** Looking for the kin of bug 4304.

**How it showed.** A job cannot take `flock -n` on a file of `/usr` that another process of the host has locked. So it is with `/dev/null`.

**Cause.** The sandbox shows the host's own inodes.

**Failed attempt.** An overlay of `/usr` in a user namespace did give a lock of its own. But an overlay does not follow changes beneath it. After we replaced one file and added another, as an update of packages does,
it gave the old content of the first, and listed the second but could not open it. That would harm more jobs than the locks do. The kernel also refused an overlay of `/dev`.

**Test.** `test_a_job_meets_no_other_lock_on_a_file_of_the_host` is expected to fail.
