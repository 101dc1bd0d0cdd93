# 2691: hundreds of waiting restores take a controller's whole core

State: fixed.

**Found by** simulating a campus of the target pool, which all but stopped after a class change had filled one CPU class.

**Cause.** Every report from a host with a free slot, of whatever class, had each waiting job weigh every host again.

**Fix.** A job looks only at the labs that could resume its snapshot. With more than ten waiting, ten a second weigh every host. Between those rounds, a host that gains room is offered only to the jobs that fit it.

**Test.** `test_many_waiting_jobs_are_not_each_offered_every_host_at_every_report`, in `tests/simulator/test_target_pool.py`.
