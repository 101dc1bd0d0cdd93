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

That missed the aim of 1.1 times. [The causes](#why-nat-cost-time) were found later.
Every answer was right and P1 to P3 held. But in all 36 runs, the routed ones too, the checker objected to the reasons for refused submissions. Their records were not kept, and the cause is unknown.
On another, overloaded machine all three passed every check, with a third and with all of the labs closed.

## A machine with the leader, a controller and its relay dies

A deputy knows nothing of reach. It first spent 2 s on each hop of a save to learn it again, and with every lab closed the slowest next save took 6.8 and 10.6 s. A third trial, in which etcd also lost its quorum, took 18.7 s.
A host now waits only 0.5 s for a peer that it last met at a relay. Three trials then gave 3.6 to 6.3 s. Both sets shared an overloaded machine, so the gain is uncertain.

With idle cores, the slowest of 16 jobs saved again after 3.2 to 4.1 s in six runs. The last of a silent host's 16 jobs ran again after 3.2 to 3.8 s.

## Why NAT cost time

We had blamed the dying relays. The simulator, which gave much the same ratios, can take each cause away. These are `compact-*` with snapshots, the mean of six seeds, as times the routed loss of 1.7, 6.2 and 12.5%.

| Storm; power-off; stampede | A third closed | All closed |
|---|---|---|
| As it was | 1.76; 1.37; 1.55 | 3.83; 2.13; 1.85 |
| With no relay killed | | 3.84; 2.14; 1.85 |
| With a relay of 1 Gbit/s | | 3.40; 1.80; 1.58 |
| Presuming a relay, and inputs from the vault | 1.10; 1.03; 1.11 | 1.46; 1.40; 1.73 |
| And [no drafts by relay within a lab](bugs/2471-relayed-saves-wait-in-a-crowded-pool.md) | Not run; 1.05; 1.08 | Not run; 1.41; 1.72 |
| At 4f141ace, with others' changes too | 1.08; 1.04; 1.06 | 1.46; 1.46; 1.70 |
| That, with a relay of 1 Gbit/s | | 0.79; 1.03; 1.05 |

**Kills cost nothing. Most of the loss came before any fault.** An array's inputs go from host to host. Each new pair tried the direct way for 2 s, failed its start and was placed again, so in a real storm with every lab closed
the mean start took 10.7 s, against 0.9 s routed, on a busy machine. Restores paid the same 2 s. Yet the controller already knew that it could dial neither host.

So it now **presumes a relay** where neither host seems dialable: it has failed to dial both, or they are on two campuses whose controllers' ports are forwarded. One transfer in 10 s for which no job waits tries the direct way, until the answer is known.
Inputs that would need a relay come from the campus's vault, which is one leg from the same kind of server. That is quicker than the doubling between hosts for so few, hence the 0.79.

| Option | Why not |
|---|---|
| A shorter wait for the direct way | Every new pair still pays, and a lost packet then closes two labs for 30 minutes. |
| Race the relay against the direct way, as Tailscale does | Both ways would have to be booked, and hosts would have to report the winner. |
| Take any advertised name for a NAT | Built first, and [it relayed a routed pool](bugs/2752-dns-name-taken-for-a-nat.md). |
| Read the server's speed from its interface | A virtual one claims 10 Gbit/s whatever lies behind it, and beats share that link. |

**With every lab closed, the floor is the relay's link.** It is taken to be a desktop's, which these drills scale to 100 Mbit/s. The stampede's 24 jobs of 15 MB need 58 s of it for their first two copies, and the lab goes off at 55 s.
No order of transfers mends that. `relay_link` does, where the server is faster.

Real runs at c9634bdc, of `compact-NAME-snapshots` with seeds 7101 to 7103, under the history checker and with a relay killed about every 8 s. Every check held in all 27, and no link passed 88% of its budget.

| Lost time, % | Routed | A third closed | All closed |
|---|---|---|---|
| Storm | 8.8, 4.1, 3.2 | 9.6, 4.6, 4.0; **1.14 times** | 11.6, 7.1, 5.8; **1.53** |
| Power-off | 16.5, 14.4, 12.2 | 19.5, 12.7, 12.4; 1.04 | 18.8, 14.0, 12.6; 1.05 |
| Stampede | 26.3, 21.9, 22.1 | 27.6, 23.7, 21.3; 1.03 | 27.3, 25.6, 25.9; **1.12** |

Nine drills ran at once on 32 cores, which had no idle CPU for 8 to 31 s of each. That adds to every column, and so flatters the ratios; trust the simulator's for a pool with every lab closed.
The storm loses so little that its 1.14 is 0.8 s of a job's start and end. The same run of the old code overran its time and gave no figures.

## An administrator's trial

`docs/deploy.md` was followed on three campuses of namespaces, all on one private range, behind NATs with no loopback, with DNS names, wildcard listeners and three of six desktops closed. Only `--service` was left out.
The second and third brokers joined under load. Then a campus's broker and controller lost power, a NAT got a new public address, two servers and a desktop got new private ones, and DNS followed.
After each, every job had saved twice more within 9 s. So it was with names that give the private address inside a campus. With a server's name in its own `/etc/hosts`, [its campus could not join](bugs/2751-own-name-is-loopback.md).

At 203f7c45, with snapshots, NAT and every lab closed, on three cores of a busy machine:

| Fault | Seconds |
|---|---|
| A host with 16 jobs falls silent, until the last runs again | 4.6; and 8.3 while another pool took the same cores |
| The leader, its campus's controller and its relay lose power, until the last of 12 jobs' next save | 4.9, 4.9, 4.4 |
| A holder slows to 1% or 0.1% of its link (routed, with files, at c9634bdc): work at risk; a restore | 9; 3 |
