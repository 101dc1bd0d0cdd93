# 11206: when most of a campus vanishes, many of its jobs are stranded

State: open. It costs time, and no answer.

**Found by** independent review of 0.6.0's records. In [the stampede](../campus-stampede.md), a third to a half of the displaced jobs waited for a holder to return. That page has what was tried.

**Cause.** Both holders are on the job's campus, and an uplink can keep only the cheapest replicas current.

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.
