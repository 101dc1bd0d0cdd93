# The shape: a broker, a controller for each campus, and hosts that report states

## The problem
Decisions need one durable order (who runs a job, which checkpoint is saved), and liveness needs thousands of
heartbeats a second. Measured on one core with aiohttp on uvloop and mutual TLS: 4,000 websockets beating once a second
take 41% of the core, 12,000 reach a 99th percentile of 397 ms, and a handshake costs 3.3 ms. A storm of 3,500
reconnections delayed healthy hosts' beats by up to 6.3 s. The ledger, by contrast, needs a few dozen writes a second.

## Options
| Option | For | Against |
|---|---|---|
| One server does everything | Least code | A failover moves every host at once: 13 s of handshakes at 4,000, against a 5 s goal. |
| Hosts gossip, with no controller | No server to lose | With common defaults suspicion takes 14 to 86 s at 4,000 nodes, and nobody sees a link's whole load. |
| **A broker for the ledger, a controller for each campus** | The broker's load follows changes, not hosts. A broker's failover moves six connections. | Two campuses must sometimes work on one job. |

## Reports of state, not steps
The first sketch had a message for each step (prepared, vouched, exited), each with its own acknowledgement and retry.
It needed a recovery story for every step on every reconnection. Instead a host sends a `Holding`, all that it has of one job,
and the controller compares holdings with the job's record. A new controller is then an old one with a bad memory: it gets
the records from the broker and the holdings from the hosts, and runs the same code.

Each change names the version of the record that it was decided from. That is stricter than comparing only the state, epoch,
checkpoint and holders, but a controller has one change in flight for a job, so only a user's hold or cancel ever collides with it.

## Across campuses
A single-lab campus must keep its copies elsewhere, and a full campus must restore elsewhere.

| Option | Why not |
|---|---|
| Controllers connect to each other | Fifteen more links to secure and fail over, for a small part of the traffic. |
| The broker places everything that crosses a campus | A second scheduler, with its own copy of the logic. |
| **Every controller has the whole directory, and the broker relays** | Chosen: a foreign host is an ordinary host whose messages may be lost. |

The price is that each change to a host's line goes to every controller. Slots and links still have one owner. A controller
that wants another campus's slot sends a booking that lapses, and the owner may refuse a transfer that its links cannot carry.
