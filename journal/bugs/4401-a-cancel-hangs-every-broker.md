# 4401: one user's `cancel` hung all three brokers

State: fixed.

**Found by** independent testing of 0.5.0. It hung them for over 130 s, within every limit.

**Cause.** `Parent.note_ends` walked the whole array once for each of its jobs that was waited for, and the client repeated the request at each broker.

**Fix.** `ParentIndex` finds parents by task, and a parent of one job looks only at that job.

**Test.** `test_requests_on_an_array_cost_no_more_for_each_of_its_jobs_that_is_waited_for`, which counts the lines that run.

**Cost.** None known.
