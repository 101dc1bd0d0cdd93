# 10215: a `max_memory` above every host's stopped a sound job for good

State: fixed.

**Found by** independent testing of environments, and of jobs that share a host. A program that sizes its cache by the machine was shown 2 GB where hosts lent 0.6. It was held, with advice that the pool refused.
With declined snapshots and no cgroups, another took 3 GB of a host that lent 0.4.

**Cause.** Nothing held the maximum to what hosts offer. And a job under its maximum was always given the time for a last snapshot, however much it took meanwhile.

**Fix.** The broker lowers `max_memory` to the largest offer that suits the job, and `status` shows the result. A job that takes more than its host lends is stopped at once if its last snapshot has been declined.

| Also weighed | Why not |
|---|---|
| Refusing such a maximum | A generous one is the natural way to say "whatever it takes", and jobs that have one run today. |
| Showing each host's own size | In a pool of unlike hosts, Java's heap would depend on where the job first started. |

**Cost.** A larger host that joins later does not raise the maximum of earlier jobs. `release --memory` or `edit` does.

**Tests.** `test_a_job_is_shown_no_larger_a_machine_than_some_host_is`, and `test_one_whose_snapshot_is_declined_takes_no_more_than_is_lent_whatever_its_maximum` in `tests/host/test_growth.py`.
