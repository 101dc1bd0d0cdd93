# 2205: a third broker behind a NAT without loopback took the pool down for good

State: fixed.

**How it showed.** Three campuses were behind NATs, with every port forwarded. Once the third broker had joined, the pool answered nothing in 65 s. It now serves again after 5 s.

**Causes.** A broker dialled its own etcd at its advertised address. And the move to etcd, which cannot be undone, began with no proof that etcd could work.

**Fix.**
- A machine reaches its own node at `Folder.local_address`: the address that it listens on, or loopback. That covers etcd, its defragmenting, `backup take`, `doctor`, and `admin.toml` with `tidepool brokers`.
- The check for a copied folder dialled the broker's own public address, so behind such a NAT a copy would have unseated its original. The other brokers are now asked to dial back too.
- Before the move, each broker listens on etcd's two ports and dials the others' (`replication/ports.py`). The ledger stays in SQLite until every pair has got through, and `tidepool brokers` names the port.
  So a port that is firewalled, taken or forwarded wrongly no longer stops the pool. The same check guards `revoke` of the first of two brokers.

**Rejected.** Reading the copy's verdict off the other brokers' last reports: those are up to a second old, so every restarted broker would have taken itself for a copy.
Listening on those ports in every pool of two: a controller on the same machine may be using one.

**Brokers of 0.4.0** cannot try the ports, and at first were left out of the check. The move now waits until they are upgraded, and `tidepool brokers` says so. With a real one as the third, the pool served from SQLite, and moved after its upgrade.
A leader that itself runs 0.4.0 has none of this fix.

**Not covered.** Two brokers behind one such NAT cannot reach each other, so their pool stays on SQLite and says so.

**Tests.** `tests/server/test_brokers_behind_nat.py`.
