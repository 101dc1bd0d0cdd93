# 4313: a removed job's memory and results stayed on desktops

State: fixed.

**Found by.** Independent testing of deltas, and of access.

**How it showed.** A minute after `remove`, hosts had the first part of a save that never finished, and results that another job had read.

**Cause.** A host hears only of the jobs that it reports. It reported neither a job of which it had mere remains, nor the makers of cached
results.

**Fix.** It asks about both every 15 s, and deletes on the answer. That also frees an unreadable copy whose job is over (bug 318).

**Cost.** A few small messages. Of a large array, four jobs are asked about at a time, so the removal of just one is noticed later.

**Test.** `test_a_removed_jobs_results_leave_the_host_of_a_job_that_read_them` and
`test_the_remains_of_a_broken_transfer_go_once_their_job_is_removed`.
