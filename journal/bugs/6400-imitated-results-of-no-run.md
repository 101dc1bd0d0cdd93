# 6400: the simulation uploaded results of a program that never started

State: fixed.

**Found by** the fault simulation, with seed 93004149 and `--networks --workflows --restricted --damage`.

**Cause.** A job that cannot start, with three retries, is started twelve times, as the manual says. The imitated host spent the job's 30 s for results after each. Twelve reruns of it outlasted the run's 4,000 s, with no idle moment in the pool.

**Fix.** An instance that began from nothing and could not start has no results to upload. No limit has changed, and the product was not at fault.

**Test.** That seed.

**Cost.** None known.
