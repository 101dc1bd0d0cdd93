# 4402: a `rerun` under many waiters stalled the leader

State: fixed.

**Found by** independent testing of 0.5.0. With 3,000 jobs and 3,000 waiters, the leader grew by 1.25 GB.

**Cause.** Each `Parent` listed every task of each rerun, even if it stood for one job.

**Fix.** It lists only its own tasks, and a rerun renews only the parents of the jobs that it runs again.

**Test.** `test_requests_on_an_array_cost_no_more_for_each_of_its_jobs_that_is_waited_for`, which counts the lines that run.

**Cost.** None known.
