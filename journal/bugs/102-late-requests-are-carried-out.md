# 102: a request that waited in a paused follower was carried out when it woke

State: fixed, except for plain HTTP behind a proxy that ends TLS. What is left is a [known issue](../../README.md#known-issues).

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

**A change with no name,** from plain HTTP, was at first dropped only if its socket showed that the caller had hung up. A network can hide that.

| Option | Verdict |
|---|---|
| Refuse every change without the headers | Safe, but it breaks the manual's own `curl` line, and every program like it. |
| A `Date` header, or a limit on a request's age | It rests on clocks, and a paused machine's may stand still. |
| Date it by its connection (`broker/api/dates.py`) | Chosen. |

A caller can send only after the broker's part of the TLS handshake. So the position that the broker knew at that moment serves for rule 2, and a follower passes it on.
The date is taken at the client's hello. The handshake's end would be too late, as that message can be delayed along with the request. A change may follow an identical one, or parallel submissions of one key would refuse each other.

The date errs early, so a live caller can get a needless 503: on a connection that was open while another changed the same thing or the leader changed, or at a follower that has not yet heard of that change. Its repeat then succeeds.

**Pipelining.** At first each answer renewed the date, which a pipelined change defeated. Now the date stays, and the leader notes on which connection each subject last changed.
A connection's own changes are in order, so only others' count against it. A refusal closes the connection. That costs one more 503 for a caller that had read another's change on a kept connection.

**What is left.** An abandoned change can still follow another caller's change to something unrelated, such as a submission under another key.
A change that takes several writes, and loses its leader between them, is finished by the repeat, whose count is then of what was left.

**Cost.** A command, or a thread's first change in a minute, makes one more round trip. Each change writes one more record of about 100 bytes. Two new headers,
and a new table in the ledger, which earlier releases ignore.

**Tests.** `tests/api/test_late_requests.py` delivers a copy of every request again at the end, to a real broker. `tests/broker_core/test_core_callers.py` has new leaders and forgetting.
`tests/server/test_late_plain_requests.py` holds back a plain request's bytes, at a leader and at a follower. The expected failure that it replaces sent its "late" copy afresh, so only refusing every plain change could have passed it.

## Attempt

Dating by the handshake alone, without naming connections, was built first. It refused a caller's own changes in turn.

A proxy that ends TLS, and then delays a change, sends the very bytes that a caller who meant it now would. The expected failure in `tests/server/test_late_plain_requests.py` makes the same requests that another test there must accept.
So only refusing every plain change could pass it. Such callers need the headers.
