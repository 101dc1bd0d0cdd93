# 115: a revoked node was still told where the servers are, and pings go without TLS

State: partly fixed.

Admitted in the journal.

**Fixed.** The leader's `/servers` checked only a certificate's signature. It now refuses a revoked name, and still serves one that a recovered ledger has forgotten.
The cost is that a revoked host which has lost all its controllers is not led to one that would tell it so.
The test is `test_a_revoked_node_is_not_told_where_the_servers_are` in `tests/broker_core/test_core_access.py`.

**Twins looked for.** Hosts serve each other only under a controller's order, and the vault asks the ledger about each host. But a revoked host can still book room on an uplink with
`Expect: 100-continue` before it is refused, and a revoked broker is still answered at `/peers`, as it may have a ledger to hand over.

A follower has no list of revoked nodes, so it now asks the leader before it answers. While there is no leader, it tells nobody.

**Open.** Pings are plain HTTP, because a handshake for each would swamp a busy vault. Whoever can forge them can steer a host's choice of broker, though each request is still verified.
Signing them needs a key that hosts share, and a new format. Neither was attempted.

**Tests.** One test and one expected failure in `tests/server/test_open_access_faults.py`.
