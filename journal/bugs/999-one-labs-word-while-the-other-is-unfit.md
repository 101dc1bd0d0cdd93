# 999: a job is blamed on one lab's word while the only other host is unfit

State: fixed.

**Found by** the fault simulation: `python -m drills.chaos --seeds 4000089 --streams --upkeep --damage`, one of 10,000 fresh seeds. It has not been seen on a real pool.

**What happens.** A pool has a lab that fails every start, and one other host. Ten seconds after that host reported that it could not make a sandbox, a sound job's fourth failed start cost it a retry.

**Cause,** by the trace and by reading. `Health._within_reach` waited a while for a second opinion from a host that is away, drained or in use, but never for one that was unfit ([862](862-second-opinion-never-comes.md)).

**Fix.** It is awaited until ten minutes after the controller first heard that it was unfit, or after the job's first failure, whichever is sooner. So one that is unfit for good delays nothing, and one that flaps cannot delay a job for ever.

**Cost.** In such a pool a true failure is tried again for up to ten minutes after the other lab became unfit, or after a new controller took over.

**Test.** That seed in `tests/chaos/test_seeded_faults.py`, and the tests of an unfit host in `tests/site/test_site_evidence.py`. Seeds 5000000 to 5002499 then passed, with the same options.
