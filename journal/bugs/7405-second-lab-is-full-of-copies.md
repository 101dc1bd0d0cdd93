# 7405: a failed job waited for good for a lab whose disk copies filled

State: fixed.

**Found by** seed 98002825 of the fault simulation ([6407](6407-crowded-seeds-still-fail.md)).

**Cause.** It awaited a second lab's word, and the only other host that suited it held a copy that had nowhere else to go.

**Fix.** After ten minutes of clearing in vain, that host counts as out of reach, like one that is in use.

**Test.** `test_a_failed_job_does_not_wait_for_good_for_a_lab_whose_disk_copies_fill` in `tests/site/test_site_futile_work.py`. It was not run on real processes.

**Cost.** The job can then fail on one lab's word, as in [862](862-second-opinion-never-comes.md).
