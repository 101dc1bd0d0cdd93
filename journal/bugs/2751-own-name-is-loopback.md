# 2751: behind NAT, a campus could not reach a server whose name is in its own /etc/hosts

State: fixed.

**Found by** following `docs/deploy.md` on three campuses behind NAT with no loopback. Debian gives a machine's own name the address 127.0.1.1. With that, `site join` on the broker's own campus timed out.

**Cause.** A server that listens on every interface tells its campus the one that leads to its advertised name. If that was loopback, it told nothing.

**Fix.** It then names the interface of its default route. A controller also looks again every 30 s, since its address may change and DNS may not have answered at its start.

A broker's private address was recorded only when it joined, so after a change its own campus lost it. Brokers now look every 30 s too, and the leader records the change (the last test of `tests/server/test_brokers_behind_nat.py`).

**Test.** The last of `tests/net/test_forwarded_ports.py`.
