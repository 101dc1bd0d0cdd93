# NAT and firewalls

## The problem

0.4.0 asked every desktop to accept connections from every other. Real processes in network namespaces showed what happens where they do not:

| Bug | Network | 0.4.0 |
|---|---|---|
| 2201 | Each campus behind NAT, on one private range | No checkpoint crossed. A campus of one lab saved nothing, and lost jobs waited beside six free slots. |
| 2202 | A firewall or a NAT on each desktop | 12 of 12 jobs were never saved. |
| 2203 | Behind NAT, a controller dies | Saves stopped until 31 s after it was back. |
| 2208 | Behind NAT, no fault | Half of all statuses said `peers_unreachable` of jobs that were saved on time. |

The first three have one cause. Reach was one bit for each host: whether its controller could dial it. But reach belongs to a pair.
A deputy on another campus can dial nobody, and so erased addresses that worked at home. In 2208, an optional replica's failure counted as a save's.

## The design

**Both ends dial.** An order names a token. Each host dials the other at two addresses: the one that the controller saw, and the one that the host itself
reports. The end that leads has a start of 0.25 s, so an open network costs one handshake. Where private ranges overlap, the wrong machine may answer; its
certificate fails, and that counts as no answer.

**Then a relay.** After 2 s with no answer, the controller orders the transfer again, through a relay. The hosts do not fall back by themselves, because a relayed
transfer crosses other links, and those must be booked first.

**The relay shares the controller's port and not its process.** The listener peeks at a connection's first bytes, and passes the descriptor to a child. So no
new port is needed, and no byte delays a decision. The child joins two connections that show a token which its controller has granted, up to a number of bytes.
It peeks, sends, and only then drops what was taken, so it holds no buffer for a pair. TLS is between the hosts.

**Reach is learnt from transfers.** A failure counts only against its two hosts, since either may have died. If a relay then joins them, both were alive, and the
block is taken to hold for their labs and campuses, for 30 minutes. Placement charges 60 s for each relayed hop.

**A NAT needs no loopback.** A server also says where it listens, and its own campus's nodes and tokens get that address too. They race the two.

**One transport.** 0.4.0 had a websocket and a [second connection](bulk-connection.md) for frames. Two connections would need two meetings, so one now carries both.
The websocket stays only for hosts of 0.4.0.

## Options not built

| Option | Why not |
|---|---|
| Only the other end dials, as with HTCondor's CCB | It does not join two closed hosts, which is every pair across two NATs. |
| Hole punching, as Tailscale does | It needs UDP or simultaneous opens, and still a relay where it fails. Between campuses the uplink binds either way. |
| Forwarding over the hosts' websockets | The controller's one core is the limit of a campus already. |
| Probing every pair of labs | Transfers find the same, at 2 s for each pair that is really used. |
| `splice` in the relay | It is the roofline below. It would need two pipes for each pair, and the plain copy has ample room. |
| A second, private address for each etcd member | A broker is known by its member's one URL. So two brokers behind one NAT still need its loopback. Without it the ledger stays in SQLite and [says why](bugs/2205-third-broker-behind-nat.md). |

## One relay against its roofline

`python -m drills.bench.relay --gigabytes 2 --pairs N`, on loopback, three alternating rounds each, with every byte checked. Other work kept the 32 cores busy.
The roofline is a thread that waits in `splice` and copies nothing. A real network card's interrupts would add to both.

| Pairs | Relay, Gbit/s | Share of a core at 2 Gbit/s | Roofline |
|---|---|---|---|
| 1 | 7.5 to 9.4 | 13.5 to 13.6% | 3.6 to 4.6% |
| 8 | 9.8 to 11.3 | 15.0 to 16.0% | 3.7 to 4.4% |
| 200 | 6.7 to 10.5 | 16.2% | 4.8 to 5.1% |

So the server's link binds long before its core. No plan gives that link, and it is taken to be as good as a desktop's.
