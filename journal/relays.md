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
A fleet file's `relay_link` says otherwise. The simulated `storm` showed the need: with every lab closed it made 189 saves, against 1,757 routed.

## The three failures

The `compact-*` drills have 25 real hosts. With `--nat` a relay is killed about every 8 s. Lost time over four seeds each, with six drills at once on 32 otherwise idle cores:

| Drill | Routed | NAT, a third of the labs closed | All closed |
|---|---|---|---|
| Storm | 1.6 to 3.6% | 2.7 to 3.2%; 1.2 times | 4.7 to 6.1%; 2.2 times |
| Power-off | 4.9 to 7.3% | 7.5 to 9.0%; 1.3 times | 9.6 to 11.7%; 1.8 times |
| Stampede | 13.7 to 15.4% | 17.1 to 18.6%; 1.3 times | 22.4 to 23.3%; 1.6 times |

The aim was 1.1 times, and is missed. The relays had one desktop's link and kept dying; how much each of those costs was not measured.
Every answer was right and P1 to P3 held. But in all 36 runs, the routed ones too, the checker objected to the reasons for refused submissions. Their records were not kept, and the cause is unknown.
On another, overloaded machine all three passed every check, with a third and with all of the labs closed.

## A machine with the leader, a controller and its relay dies

A deputy knows nothing of reach. It first spent 2 s on each hop of a save to learn it again, and with every lab closed the slowest next save took 6.8 and 10.6 s. A third trial, in which etcd also lost its quorum, took 18.7 s.
A host now waits only 0.5 s for a peer that it last met at a relay. Three trials then gave 3.6 to 6.3 s. Both sets shared an overloaded machine, so the gain is uncertain.

With idle cores, the slowest of 16 jobs saved again after 3.2 to 4.1 s in six runs. The last of a silent host's 16 jobs ran again after 3.2 to 3.8 s.
