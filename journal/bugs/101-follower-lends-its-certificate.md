# 101: a caller with no credentials read any job's output through a follower

State: fixed.

Found by an independent review of the code.

**How it showed.** `POST /v1/../vault/peer/list`, sent to a follower with no token and no certificate, listed a job's blobs, and a second request read them.

**Cause.** The follower passed on every path that began with `/v1/`. Its HTTP client then removed the dot segment, and sent the
request under the broker's own certificate, which is all that the members' routes ask for.

**Fix.** Three changes, of which the first or the last would do alone.

- A follower forwards over connections that show no certificate, so it has nothing to lend.
- It forwards only a request that its own router has resolved to a route under `/v1/`, and sends the path byte for byte.
  `/v1/jobs/../spec` does resolve, with the job `..`, and used to reach the leader as `/v1/spec`.
- `peer_identity` finds no member in a request that is marked as forwarded. That protects an upgraded leader from a follower that is not yet upgraded.

**Twins looked for.** Nothing else passes a caller's path on. Vaults put typed questions to the leader, which carry the user's token or the host's name.
No route under `/v1/` looks at a certificate.

**Cost.** During an upgrade, a follower answers 404 for a route that only the leader's release has. No such route exists yet.

**Test.** `tests/server/test_forwarded_authority.py`: every route, with five kinds of caller, at a leader and a follower, and eight disguises of each members' path.
