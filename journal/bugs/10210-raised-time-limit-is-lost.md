# 10210: an acknowledged `edit --time-limit` was lost, and the job failed for good

State: fixed.

**Found by** independent testing of trials and limits. The limit was raised from 40 s to an hour while the controller restarted. The job failed after 44 s, with "reached its time limit of 1h".

**Cause.** The broker believed a host that said that the limit was reached. A host that hears late, or is already in its last save, has applied the old one.

**Fix.** The ledger compares the time that the job has run with its own limit (rule 20). If that is not reached, the job goes on from its last save, which was taken just before the stop. That needs nothing new from the host, so it holds for one of 0.6.0.
Memory and disk go by the same function, and a kill by a cgroup or a VM's monitor now says what was used.

An end that has been *saved* is final. So the ledger takes no such save under a raised limit, and once it has one, `edit` refuses that job a new time limit. An edit of its array leaves it as it is.

**Tests.** `test_only_the_ledgers_time_limit_fails_a_job` and the next, in `tests/broker_core/test_core_steering.py`. Four older tests ended a job that had no time limit with that cause, and now give it one.
