# 5406: refusals kept jobs from an idle host for minutes

State: fixed.

**Found by** seed 96001157 of the fault simulation, with `--networks --snapshots --streams --crowd`.

**Cause.** A host refused jobs while arriving copies took its disk. Each refusal doubled the job's wait, which had passed four minutes when the host had room again.

**Fix.** After a refusal for room, a job waits at most a minute.

**Test.** That seed, in `tests/site/test_site_networks.py`. There is no scripted test.

**Cost.** A host that keeps refusing is asked once a minute.
