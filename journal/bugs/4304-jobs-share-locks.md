# 4304: jobs on one host shared locks on their software and data

State: fixed.

**Found by.** Independent testing of access.

**How it showed.** A launcher that takes `flock -n` on itself left with 0 beside the job of another user. A restore hung on a lock that
another job held.

**Cause.** A host unpacked each bundle once, and a lock belongs to the inode.

**Fix.** Each running job has a folder of its own, for containers too. A later job takes one over once it is free. Further idle ones stay
only while the cache has room to spare.

**Cost.** Jobs that run side by side each unpack the bundle, and do not share its page cache. That disk was already booked for each of
them. It is still fetched once.

**It came back once,** between releases, when one user's jobs [shared large data](../one-copy-of-data.md). The test had only small data, and so passed.

**Test.** `test_jobs_on_one_host_share_no_locks_on_their_software_or_data`, and `test_each_job_has_its_own_locks_on_large_data_that_a_host_keeps_only_unpacked`.

**Other ways.** An overlay for each job was weighed and not built. An ordinary user cannot mount one on the oldest kernels that hosts may
run, and the check for rot needs inotify to see each opened file.
