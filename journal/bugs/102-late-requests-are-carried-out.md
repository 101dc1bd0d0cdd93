# 102: a request that waited in a paused follower was carried out when it woke

State: partly fixed.

Found by independent testing of the clients.

**How it showed.** A client timed out at a paused follower and repeated its request elsewhere. When the follower woke, it passed the first copy on:
a removed job ran again, a released job was held, and a revoked token worked again.

**Cause.** "Every request can be repeated" held only for a repeat with nothing in between. Requests had no identity and no place in time.

**Fix** (`broker/core/callers.py`, `client/numbering.py`). Two rules, neither of which needs a clock to be safe.

1. Each thread of a client is a caller with a random name, and numbers its changes. The ledger keeps the last number and answer, in the change's own write.
   A copy gets that answer, and a lower number is refused. Refusals are kept too: otherwise a `remove` that was refused as "not over" could land once the job was over.
2. That leaves a command that gave up, followed by another command, which is another caller. So a change also names a position of the ledger that the
   caller was given, and is not carried out if its subject has changed since. A caller that still waits takes the new position and sends it again. One that has gone cannot.

Records are forgotten after an hour or beyond 1 MB a user. A floor is kept, so a forgotten change is answered as unknown and never taken for a new one.

**Designs that were dropped.**

- One position for all of a user's changes. Parallel submissions would then succeed one a round trip, and a distant client could starve for ever.
- A window of the latest ids. Busy threads push a stalled thread's id out in seconds, just when it is needed. One row a thread does not grow.
- Keeping a removed job's key. That mends only submissions, and changes what a key means.

**Twins looked for.** By reading: controllers' changes name a version and a generation, writes to etcd are guarded by term and count, rosters have versions,
blobs are named by content, and `FinishInputs` names its upload's number. A late join can set a node's earlier address, and is now dropped if its caller has hung up.
A late offer of inputs can pin them for an hour, which changes no job.

**What is left.** A request with no name, from an earlier client or a plain HTTP caller that sends no header, cannot be told from a new one. A follower or leader drops it if
the socket shows that the caller has hung up, which covers a paused broker and not a network that hides the hang-up.
An abandoned change can still follow another caller's change to something unrelated, such as a submission under another key.
A change that takes several writes, and loses its leader between them, is finished by the repeat, whose count is then of what was left.

**Cost.** A command, or a thread's first change in a minute, makes one more round trip. Each change writes one more record of about 100 bytes. Two new headers,
and a new table in the ledger, which earlier releases ignore.

**Tests.** `tests/api/test_late_requests.py` delivers a copy of every request again at the end, to a real broker. `tests/broker_core/test_core_callers.py` has new leaders and forgetting.
The unnamed change is an expected failure in `tests/server/test_open_access_faults.py`.
