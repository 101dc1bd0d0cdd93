# 115: a revoked node was still told where the servers are, and pings go without TLS

State: fixed as far as it can be. What is left is a [known issue](../../README.md#known-issues).

Admitted in the journal.

**Fixed.** The leader's `/servers` checked only a certificate's signature. It now refuses a revoked name, and still serves one that a recovered ledger has forgotten.
The cost is that a revoked host which has lost all its controllers is not led to one that would tell it so.
The test is `test_a_revoked_node_is_not_told_where_the_servers_are` in `tests/broker_core/test_core_access.py`.

**Twins looked for.** Hosts serve each other only under a controller's order, and the vault asks the ledger about each host. But a revoked host can still book room on an uplink with
`Expect: 100-continue` before it is refused, and a revoked broker is still answered at `/peers`, as it may have a ledger to hand over.

A follower has no list of revoked nodes, so it now asks the leader before it answers. While there is no leader, it tells nobody.

**Pings** were plain HTTP, so whoever could forge one could keep a host waiting on a dead broker. TLS for each [swamps a busy vault](../vault-batches.md), and checking a certificate's signature would load
`cryptography` into every agent. Each host now fetches a secret of its own once, over TLS, and a ping carries a challenge that the broker signs with it. A host with no secret, or with a wrong answer, asks over TLS.
Whoever can drop packets can still make a broker look dead, as with any protocol.

**Wrong turn.** Fetching the secret after the first request left that one to ping over TLS, which the test of a busy broker caught.

**Cost.** One more request before an agent's first, which waits up to 0.5 s for it, and two hashes for each ping. Under brokers of an earlier release, upgraded hosts ping over TLS.

**Tests.** `tests/server/test_open_access_faults.py` and `tests/host/test_cut_off_host.py`. The expected failure, which demanded that a broker answer nothing without TLS, gave way to these.

Independent testing of 0.5.0 showed that a revoked host still got leave to upload. The vault now asks the leader first (`AdmitHost`, in `test_core_rights_and_charges.py`), which costs one question for each leave. A revoked broker is still answered at `/peers`.

**`/peers` cannot be closed to a revoked broker.** Its folder has the authority's key, with which it can certify itself under any current broker's name. A check of the name would stop only an honest one, which may have a ledger to hand over.
The manual says to create a new pool if a broker's folder is stolen.

## Attempt

Refusing `/peers` to every name outside the roster was built and run. A broker that had been given up and revoked then never learnt of it. It went on leading its own ledger and set nothing aside, so its jobs could not be brought back (`test_newest_disk.py`).

The expected failure for what is left is in `tests/server/test_open_access_faults.py`.
