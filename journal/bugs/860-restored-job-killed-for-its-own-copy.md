# 860: a restored job that kept within its `disk` was killed and restored for ever

State: fixed.

**Found by** independent testing of the fix of [403](403-saved-and-never-restored.md). Independent testing of the core found it too. After one loss the job had 16 instances in 150 s, and was shown as running. That fix caused it.

**Cause.** On a small host the copy takes part of the job's `disk` until its next save, and the job needed that part to get there.

**Fix.** Once the ledger names two other labs, the controller tells the runner that its copy is surplus, as for [a copy that is in the way](422-copy-keeps-job-off-its-host.md).

With only two labs left the copy must stay, and independent testing saw 14 instances in 150 s, with back-off as the only brake. Now a job that was stopped for the disk that its copy took
is not started on such a host again until two other labs can hold the copy, and `status` says what it waits for. It could not have been saved meanwhile. A new controller forgets this, which costs one more try.

**Weighed.** The host could drop the copy by itself when the room runs out, but the controller might be naming it as a holder just then (rule 5). Holding the job would give its user nothing to do.

**Cost.** Until its next save such a job has two copies, and not three.

**Test.** `test_a_restored_job_gets_back_the_disk_that_its_hosts_own_copy_took` and `test_a_job_that_its_own_copy_cramps_waits_for_a_third_lab_and_says_so` in `tests/site/test_site_room.py`.
