# 9307: the connectors defeated the hosts' cache of software

State: fixed.

**Found by.** Independent use for real campaigns.

**How it showed.** Four calls of one `Executor` unpacked the same software four times on one host. It did not show in every run.

**Cause.** A host drops what only removed jobs have used, so that `remove` reaches its cache. `Executor` and Snakemake remove each job that has finished.

**Fix.** Software and containers stay for ten minutes after their last use, even if their jobs are gone. Inputs, data, and all that a job with `campuses` used, still go at once.

**Test.** `test_software_outlasts_the_removal_of_its_job_on_a_host`.
