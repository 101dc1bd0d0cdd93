# 10109: a trial that reached its time limit in an outage was run again

State: fixed. It cost time, and no answer.

**Found by** independent testing of each kind of job without brokers. The trial was dropped, the job ran that time again, and `history` left it out.

**Cause.** At the limit its host killed it, and abandoned it as a failed trial, since it could not commit.

**Fix.** It waits to be adopted, as a trial that succeeds does, and the ledger then judges the limit.

**Cost.** It keeps its slot until a broker is in reach. If its host is stopping too, it could [stall](11300-crowded-seeds-stall.md).

**Test.** `tests/host/test_stops.py`.
