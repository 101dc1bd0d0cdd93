# 4311: a job kept the owner's unmounted drive unwritten

State: fixed.

**Found by.** Independent testing of desktops.

**How it showed.** `umount` succeeded while a job ran under an agent of root, and the pulled drive lacked the file.

**Cause.** The mount namespace in which bubblewrap starts had a private copy of every mount, for as long as the job ran.

**Fix.** It detaches every mount that the sandbox does not need. The rest follow the machine's own unmounts.

**Cost.** One call for each mount, at each start.

**Test.** `test_a_drive_that_is_unmounted_beside_a_job_is_let_go`.
