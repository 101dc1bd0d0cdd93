# 999: a job is blamed on one lab's word while the only other host is unfit

State: open. No fix has been tried.

**Found by** the fault simulation: `python -m drills.chaos --seeds 4000089 --streams --upkeep --damage`, one of 10,000 fresh seeds. It has not been seen on a real pool.

**What happens.** A pool has a lab that fails every start, and one other host. Ten seconds after that host reported that it could not make a sandbox, a sound job's fourth failed start cost it a retry.

**Cause,** by the trace and by reading. `Health._within_reach` waits a while for a second opinion from a host that is away, drained or in use, but never for one that is unfit.

**To weigh.** Waiting for that one too would delay every true failure in a small pool of which one lab is unfit for good.

**Test.** An expected failure in `tests/chaos/test_seeded_faults.py`.
