# 2991: after a failover, each old connection's first plain change is refused

State: open. Nothing is lost.

**Found by** `promises-frozen`, with seed 242925 at 75e0011a. After two pauses of the leader, the checker's client had no submission accepted for 12.4 and 13.2 s, though a new leader was answering after 3 s.
It got 363 refusals that said to repeat the request. [The repeat](../promises-of-0.5.md) met it again, for 8.0 and 10.3 s, and for 5.1 s in `servers`.

**Cause.** A change without the pool's headers is [dated by its connection](102-late-requests-are-carried-out.md), and a new leader takes everything to have just changed. So each kept connection must be answered once before a change on it counts.
That client had opened 2,000 during earlier pauses, and aiohttp takes the oldest first, so each repeat met another. The record does not name connections, so this rests on the code and on the refusals.

**Weighed.** A client that repeats with the position that it was given is not affected, and the product's own does. The checker's client was left as it is. A cure would keep in the ledger when each subject last changed.

**Test.** `tests/broker_core/test_core_callers.py`, as an expected failure.
