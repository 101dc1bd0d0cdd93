# 5302: jobs share locks on the host's own files

State: open.

**Found by.** Looking for the kin of bug 4304.

**How it showed.** A job cannot take `flock -n` on a file of `/usr` that another process of the host has locked. So it is with `/dev/null`.

**Cause.** The sandbox shows the host's own inodes.

**Fix.** None yet, and none was tried. An overlay for each job would give it inodes of its own. An ordinary user cannot mount one before
Linux 5.11, or over a `/usr` with mounts under it, and it would not cover devices.

**Cost.** None.

**Test.** `test_a_job_meets_no_other_lock_on_a_file_of_the_host` is expected to fail.
