# 416: a slowed pace of saves outlived its cause

State: fixed.

**Found by** independent testing of the controller. Holders with `daily_writes` stretched a job's saves. Both were replaced, and the job still did not save,
with `status` naming a host that had gone.

**Cause.** The pace was planned once for each capture, and the next capture was hours away.

**Fix.** A slowed job is planned again, and its runner told, once the link that slowed it has left its route or the pressure on the route has fallen by 30%. The
test of a twin, in which the other jobs on a link are cancelled, still failed after that. Held and cancelled jobs kept their weight on the links for as long as
they kept copies. They now have none.

**Cost.** A slowed job with `checkpoint_every` is looked at that often, and at most every 10 s.

**Test.** `tests/site/test_site_second_tries.py`.
