# 2991: after a failover, each old connection's first plain change is refused

State: fixed.

**Found by** `promises-frozen`, with seed 242925 at 75e0011a. After two pauses of the leader, the checker's client had no submission accepted for 12.4 and 13.2 s, though a new leader was answering after 3 s.
It got 363 refusals that said to repeat the request. [The repeat](../promises-of-0.5.md) met it again, for 8.0 and 10.3 s, and for 5.1 s in `servers`.

**Cause.** A change without the pool's headers is [dated by its connection](102-late-requests-are-carried-out.md), and a new leader takes everything to have just changed. So each kept connection must be answered once before a change on it counts.
That client had opened 2,000 during earlier pauses, and aiohttp takes the oldest first, so each repeat met another. The record does not name connections, so this rests on the code and on the refusals.

**Fix** (`broker/api/dates.py`). The refusal names the least position that would have done. The broker that has the client's connections then closes its idle ones with an earlier date, if they are more than four.
So the repeat comes on the connection that was just answered, or on a new one. A client is known by its address, token and `User-Agent`. This also covers many connections that were idle while somebody else changed their subject.

| Option | Verdict |
|---|---|
| Keep in the ledger when each subject last changed | It would spare even the first refusal. But it adds a row to each change, and a gap in those rows, as a leader of 0.4.0 would leave, lets a late change through. Not built. |
| Date all of a client's connections afresh | Unsafe: the late request may be on one of them. |
| Close every idle connection at a failover | Every reader would need a handshake, just when the new leader is busiest. |
| Close the refused client's | Chosen. No rule about which changes are carried out is touched. |

**Left.** Each broker still refuses such a client once, or up to five times, as the manual allows. The checker's client is as it was.
The drill's own client is plain too, and moves to the next broker at every 503, which may be the dead one. That is the likely reason why it still took 7.1 s once in `servers`.

| One run each, at dd9364ad | Slowest submission after a leader's fault | Undecided attempts | Verdict |
|---|--:|--:|---|
| `servers`, seed 832926, on two cores | 2.2 s, from 5.1 | 815, from 2,154 | Every check held. |
| `frozen`, seed 708456, on three | 6.0 s, from 10.3 | 538, from 1,886 | **The 5 s failed** after four faults, for saves too. |

The second was starved: a read took 1 s before any fault, and up to 55 s later. Its worst submission took 17 s, with no failover and no refusal. On six cores it [still failed](3130-frozen-fails-its-five-seconds.md), but with 14 such refusals. A control without this fix had 1,901.

**Test.** `tests/server/test_late_plain_requests.py`, at a leader and a follower. The expected failure in `test_core_callers.py` had asked for the first option, and now tests the position that a new leader names.
