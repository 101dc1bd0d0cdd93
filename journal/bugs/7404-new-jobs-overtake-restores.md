# 7404: a new job that waited for disk overtook a restore

State: fixed.

**Found by** seeds 99000424, 99000829 and 99001870 of the fault simulation ([6407](6407-crowded-seeds-still-fail.md)).

**Cause.** There were two. A job that resumes another's snapshot was ranked among new jobs, by its wait. And a new job could start beside the copies on a host that was being cleared for it, where a restore that had another host kept for it could not.

**Fix.** Resumed jobs rank before new ones. A restore may start at once on a host that is being cleared for a new job.

**Test.** `test_a_job_that_resumes_a_snapshot_goes_before_a_new_one_that_has_waited_longer` and `test_a_restore_may_start_on_a_host_that_is_being_cleared_for_a_new_job` in `tests/site/test_site_futile_work.py`. It was not run on real processes.

**Cost.** None known.
