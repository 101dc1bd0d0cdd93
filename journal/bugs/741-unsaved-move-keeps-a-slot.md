# 741: a job that could not be saved kept a slot for its move for ever

State: fixed.

**Found by** the fault simulation with `--crowd`, seeds 223, 225 and 265.

**Cause.** A move books a slot and then saves. Its deadline began only with that save, so a runner with a full disk kept an idle slot from every new job.

**Fix.** No move is begun or kept while captures fail or find no holders. It begins after the next save.

**Wrong turns.** Moving from the last save would empty the drained host, but would throw away a healthy job's work, which may be hours.

**Test.** `tests/site/test_site_crowded_pools.py`.
