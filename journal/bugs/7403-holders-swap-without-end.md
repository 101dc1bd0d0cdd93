# 7403: a controller swapped a job's holders without end

State: fixed.

**Found by** seed 99000403 of the fault simulation ([6407](6407-crowded-seeds-still-fail.md)).

**Cause.** A runner of 0.4.0 needs holders that can be dialled. Once it had lost the job, holders were chosen without that need, and then dropped for it.

**Fix.** Choosing and keeping go by the same runner.

**Test.** `test_holders_are_kept_by_the_rule_that_chose_them_once_an_old_runner_has_lost_the_job` in `tests/site/test_site_futile_work.py`. It was not run on real processes.

**Cost.** None known.
