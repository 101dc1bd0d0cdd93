# 955: after the only broker was moved, reinstalled hosts, absent controllers and labs' tokens never found the pool

State: fixed, except for a node or token that knows only an old IP address. The manual names every server by DNS, and a name is looked up at each connection.

**Found by** independent testing of the operator's tools.

**Cause.** What a node had learnt of the brokers was only in `data/`, which a reinstall wipes. A controller asked only brokers for brokers. A token has the addresses of its day.

**Fix.** Hosts and controllers keep the addresses in `credentials/brokers.txt`. A host's hello names its brokers, and a controller that has no leader asks those too. It keeps only what a broker then tells it.

**What cannot be mended.** A token or a node that knows only IP addresses, at which nothing answers. The join's error now says to get a new token, the node's log says to edit `node.toml`, and the manual says both.
A controller that missed the move is idle until a host calls it, which is when the one that stood in for it fails. In a pool with one controller, the hosts missed the move too.

**Rejected.** The leader could call controllers that are away. But so would a rehearsal of a restore, which would then take the live pool's controllers and halt it.

**Cost.** The brokers' addresses in each host's hello, and one small write on each host when they change.

**Tests.** `tests/server/test_finding_a_moved_broker.py`.
One joins with a token from before the move, by a name that now leads to the new broker.

## Attempt

The old broker was left running after its revocation, and a host then joined through it with the old token. The manual now offers that. Once that machine is off, such a token names nothing of the pool's, so no change to the pool can reach its holder.

The expected failure for what is left is in `tests/server/test_finding_a_moved_broker.py`.
