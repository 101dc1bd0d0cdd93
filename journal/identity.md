# Who is at the other end

## The problem
Hosts are desktops: their addresses change, their clocks may be a month off, a lab of them is installed from one image,
and whoever sits at one may have root on it. They also serve TLS to each other, so each has a server certificate from
the pool's authority. P1 counts labs, so a host must not choose its own.

## What a dialler checks
| Option | Outcome |
|---|---|
| That the pool's authority signed it | Any host could pose as a broker and collect users' tokens. |
| The address, as on the web | A new lease would need a new certificate, and the next holder of an address would be trusted with a checkpoint. |
| The subject, after the handshake | An HTTP client has sent its request by then, and a forgotten check passes. |
| **A made-up DNS name for the role, and one for the node** | Chosen. TLS checks it before a byte is sent, and a dialler that forgets to name one fails against every host and controller. |

The node's name is hashed into its DNS name, because DNS ignores case and `Desk_1` and `desk_1` are two hosts. The choice
leans on the HTTP library keeping connections apart by server name, so a test asks for a second name over an open connection.

## Joining
The plan was a token with a hash of the authority's certificate. That needs one unverified connection to fetch the
certificate, and so a second kind of TLS context. The token carries the certificate itself: it is about 670 characters
long, which matters little to something that is pasted. One token serves a whole lab, and fixes the lab.

The node writes its key before it asks, and the ledger binds the name to that key. So a join whose answer was lost can
be repeated, and a second machine cannot take the name. Certificates at first never expired, since expiry would hand safety to the
clocks and add a renewal that can fail; [looking-after.md](looking-after.md) says how they now do. The price is that revocation is by name, and a revoked name is spent.

## A server's token admits one machine
Every token was at first good until revoked, and the manual told administrators to revoke a broker's. One left in a shell's history gave away the pool's keys.

| Option | Verdict |
|---|---|
| Expire it | Leaves a window, and needs a clock. |
| Delete it at its first use | A join whose answer was lost could not be repeated. |
| Bind it to the first name and public key | Both are in the broker's certificate, so a thief could "repeat" the join and be sent the keys. |
| **Mark it used, and take a repeat only with the secret signed by the member's key** | Chosen. The signature is sent only after a refusal, as older brokers refuse unknown fields. |

The ledger marks the tokens that are unused, so that one from an older version counts as used, unless its campus has no such server.

## Wrong guesses
- *Any broker that a node knew at its join will lead it to the rest.* Only the leader told. The first test that stopped a
  pool and started it with three brokers hung: the controller knew one broker, and another had won the election. Now
  every broker names the others.
- *A local pool needs a free port for each node.* Asking the kernel for one races with other pools, and a stopped pool
  loses its ports. Each pool now draws a loopback range and one port from about a billion pairs, which also gives each node
  an IP that a firewall or a link cap can match.
- *A forked agent costs 4 MB,* as an idle listener with the same imports did. With 400 real agents it is 13.5 MB each,
  against 27 MB for that listener started by itself.

Handshakes cost a controller 3.3 ms each with Python 3.11 and OpenSSL 3.0. With Python 3.13 and OpenSSL 3.6 they cost
1.0 ms, and 0.8 ms without session tickets, so servers send none.

## A crowd at the door
We guessed that hosts' random back-off was pacing enough. Then 2,000 new hosts started at once on 12 cores: 1,757 of them
logged that no broker answered, two of the four controllers never reached it, and the start was abandoned after 90 s
without progress, with 362 connections ever made. Our reading is that a queue served in order spends its handshakes on
diallers that have already given up.

| Option | Outcome |
|---|---|
| Start a local pool's hosts in waves | Not tried. It would hide the fault, and a campus's power returns all at once. |
| Cap the handshakes in flight | Not tried. Diallers that stall could hold every place. |
| **Newest first, none for those who have left, four a turn of the loop** | Chosen. A restart of that pool took 48 s. With controllers also started before hosts, a new one took 67 s, and each host connected once. |
