# 705: a new fleet file did not reach downloads that were under way

State: fixed.

**Found by** independent testing of the operator's tools. After `host_link` was lowered, inputs went on at ten times the new link. After a slip was corrected, a
job and its followers still crawled.

**Cause.** A host takes one rate for a job's inputs, and the link scheduler left such flows alone when budgets changed.

**Fix.** The scheduler marks one as outdated if its link is now overbooked, or its path has grown by a quarter. Its candidate is then made again, and the host
keeps the blobs that it has. A new kind of order would have been neater, but older hosts could not read it. The twins were a far campus's booking, which is
given back, and a holder's prefetch, which an `Abort` ends. Those two have no test.

**Cost.** The blob in flight is fetched again. An older host finishes a prefetch at the old rate.

**Test.** `tests/site/test_site_waits.py`.
