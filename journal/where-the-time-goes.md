# Where the time goes

## Questions for many machines

20,000 real jobs need about 1.1 TB of memory, so one machine cannot answer these. Nothing has run at that size since packs, trials, saves at a reclaim and parking came, and the one earlier run had neither NAT nor caps.

1. When all 20,000 are submitted at once, how long do their starts and first saves take, beside the hardware's limit, and what do they wait for?
2. How soon do jobs compute again after a class change, a lab's power-off, 150 kills, a loss on a cut-off campus and a reboot of every host? The targets are 10 s, and 60 at p99.
3. Does every job save within 5 s of losing the leader and the biggest controller together?
4. Do the promises hold through all that, behind NAT and with a third of the labs closed?

The smallest cluster for that is set by memory: 33 agents to a machine of four cores and 16 GB. A rehearsal of 118 hosts at the same density comes first.

## How it is measured

`twenty-thousand-day`, real, with seed 307956: 20,000 unchanged jobs of 14 to 17 minutes, 2,000 brief ones at 390 s, and 3,001 agents of eight slots. [`drills.spread`](../drills/README.md#on-many-machines) ran them on 120 VMs with 474 cores, of which the hosts had 440.

- **It is the full count of jobs, and not their full weight.** A job has 10 MB on the wire, changes up to 1 MB between saves, and mostly sleeps. 28 hosts share four cores, where real ones would have over 200. Lab links are budgeted at 62.5 MB/s, a fifth of the target pool's.
- **The network.** No host takes a connection from another campus, a third of the labs take none, and controllers have forwarded ports. No address is translated. Each two campuses are 6 to 30 ms apart, and capped at the thinner one's uplink. Lab and host links are only budgeted. Traffic goes through tunnels that use the machines' cores.
- **The clock.** Each agent writes down every step of every job, 2.2 million in all, and `drills/spread/phases.py` cuts each request into stages. A job computes again when its processes run, on trial or not. "Waiting for an order" is the controller's queue and the links' together. The servers were sampled by py-spy throughout.
- **The limits** count the labs' budgets for 10 MB a copy, 3 s to notice a silence, and for CPU what a job took in a rehearsal: 1.3 s to start and save first, and 1.6 s to park and come back. So they are those of today's hosts under perfect servers.

## The first table, at be3ffd13

Seconds from the phase's beginning. A restore's are also its single request's. The shares are of the quickest 90% of requests. The machines' are measured up to the 90%.

| Phase | Jobs | Limit for the last | 50% | 90% | Last | One: median; p99 | Computing; sending; waiting for an order; for the ledger, % | Hosts' CPU; disk, % | Why the last were last |
|---|--:|---|--:|--:|--:|---|---|---|---|
| **The whole** | 20,000 | 1,050: the longest job, and 30 s off | 1,153 | 1,302 | **over 1,680** | | | 40; 5 | They had started over after the class |
| Submission and start | 20,012 | 87: the client's eight commands at a time. CPU alone, 6. | 50 | 153 | 186 | 50; 178 | 2; 0; **96**; 1 | 54; 3 | Busy controllers looked at new jobs last |
| First saves, from the first submission | 20,000 | 116: two copies into 55 labs | 178 | 406 | 1,479 | 24; 274 | 7; 25; **65**; 3 | 56; 3 | Campuses of few labs had been filled to the last slot |
| Steady saves, 690 to 775 s | 25,801 | 0.2 each | | | | 1.9; 24 | 39; 37; 7; 16 | 55; 6 | Four in five were behind the biggest controller |
| A class takes 315 hosts | 2,186 | 58: a lab's 360 jobs leave it | **113** | 231 | 562 | 113; **307** | 5; 5; **88**; 2 | 53; 3 | Their campuses were full, and first saves held the links. **824 started over.** |
| A cut-off campus loses 50 hosts | 400 | 14 | **13** | 87 | 90 | 13; **90** | 21; 0; **70**; 9 | 57; 4 | 70 had nothing saved, and waited for the brokers |
| The leader and the biggest controller lose power: each campus's first save | | 2 | 11 | | **15** | | | | [Below](#the-failover) |
| 300 hosts lose power | 1,102 | 15 | **34** | 63 | 142 | 34; **139** | 1; 6; **68**; 25 | 54; 5 | They queued for one lab's link |
| 150 are killed and 50 paused | 1,072 | 6 | **70** | 188 | 319 | 70; **245** | 4; 3; **81**; 12 | 68; 9 | No slot at home, and then the reboot |
| Every host reboots, and is off for 30 s | 19,577 | 71: the hosts' CPU | 82 | 139 | 249 | 82; 240 | 10; 0; **82**; 7 | 68; 10 | The biggest controller, and a swamped leader |
| Results, from exit to commit | 21,941 | 0.1 each | | | | 7.5; 139 | 0; 70; 0; 30 | 47; 6 | The swamped brokers. Before the reboot it was 1.8; 5.9. |

**Table D's last row is missed,** by three to seven times. Lost time was 30%, on jobs of a quarter of an hour that met seven faults.

**The machines mostly waited, and for one core.** The two biggest controllers were 92 to 97% busy for six minutes on end, and again at each fault. Each then finished about 100 transfers a second, while its labs' links carried a quarter to a half of their budgets.

| The biggest controller, % of samples | Starts and first saves | The class | The power-off |
|---|--:|--:|--:|
| Choosing runners | 13 | 3 | 15 |
| Choosing holders | 9 | 10 | 3 |
| Granting links, with other campuses' bookings | 11 | 24 | 21 |
| Sifting the jobs that the last turn left | | 3 | 5 |

The rest is spread thinly, over sockets above all. A fifth to a third of the samples had broken stacks, so these are lower bounds.

### What went wrong

| Finding | Cause |
|---|---|
| **A reclaim lost work,** which breaks a promise | Last captures queued for a minute. Once the owners had left again, a rescue was given up as soon as it had taken as long as the work in it. The drill made that worse: an agent took its 27 neighbours' traffic for its owner's, and held its uploads. |
| Four campuses were filled to the last slot, and the biggest to 61% | A controller reported its openings only when it had nothing else to do, every 3 to 5 s, and the broker sends 100 jobs a report. The quick ones got the rest. So most later restores had to cross an uplink. |
| Restores that were ready at 608 s ran at 631 | A job that had news went to the back of a queue of thousands, at each step. Running jobs counted as restores there. |
| **The drill's client collapsed** after the reboot, and took the brokers with it | It had opened a follower for each of 9,000 jobs that it thought about to end. Its own loop then missed its timeouts, and it dialled again for ever. All three brokers spent over half a core on handshakes, and the leader changed once. We stopped the client at 1,182 s, and judged the other answers afterwards. |
| A healthy leader was deposed at 1,478 s | Its periodic collection of garbage stood for at least 1.8 s, with 1.1 GB and 14,000 connections. Controllers' took up to 2.3 s. |

### The failover

| Step | Done at, s |
|---|--:|
| A follower takes the term | 1.6 |
| It has checked its copy of the ledger and built its core | 5.5 |
| It has sent five controllers their `Assign` | 10.0 |
| The dead controller's deputy has its 1,051 hosts | 14.8 to 16.9 |

A third of the new leader's time went to the handshakes of the old one's clients, and a seventh to sending `Assign`s, in which every job of an array repeats its spec. Each late tick then gave the dead controller 2 s more.
