# Where the time goes

## Questions for many machines

20,000 real jobs need about 1.1 TB of memory, so one machine cannot answer these. Nothing has run at that size since packs, trials, saves at a reclaim and parking came, and the one earlier run had neither NAT nor caps.

1. When all 20,000 are submitted at once, how long do their starts and first saves take, beside the hardware's limit, and what do they wait for?
2. How soon do jobs compute again after a class change, a lab's power-off, 150 kills, a loss on a cut-off campus and a reboot of every host? The targets are 10 s, and 60 at p99.
3. Does every job save within 5 s of losing the leader and the biggest controller together?
4. Do the promises hold through all that, behind NAT and with a third of the labs closed?

The smallest cluster for that is set by memory: 33 agents to a machine of four cores and 16 GB. A rehearsal of 118 hosts at the same density comes first.

Two runs left these open, for a third. Its scripts are first tried on 13 small machines.

5. Does a reclaim or a reboot still lose or repeat work at this size, after the fixes that followed the second run?
6. Do the changes that helped a simulated controller help a real one, and does the run reach its end?
7. Are all answers right when the storm, the power-off and the stampede run under snapshots, with 325 to 427 hosts? One machine of 32 idle cores will do.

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
| The dead controller's deputy has its 1,051 hosts | 14.8 to 16.6 |

A third of the new leader's time went to the handshakes of the old one's clients, and a seventh to sending `Assign`s, in which every job of an array repeats its spec. Each late tick then gave the dead controller 2 s more.

## What was changed

| Change | Its own sign, before and after |
|---|---|
| A controller that is behind reports its openings once no job is unplaced. The broker waits for a campus that is a tenth emptier, unless the queue would fill them all. | From a submission's answer to running, p99: 95 s, then 6. The campuses of several labs were 61 to 100% full, then 81 to 90%. |
| It looks first at jobs that stand still, the nearest to starting before the rest, and at one running job for every four | A restore's wait for the ledger after the power-off: 25%, then 4% |
| A new leader lets clients in at 40 a second until every campus is served. Servers bear a mark in their first packet, and never queue. | From taking the term to leading: 3.8 s, then 1.3 |
| An `Assign` has an array's spec once | From leading until five controllers had theirs: 4.5 s, then 0.8 |
| A host that is lent again [resumes from its own capture](saving-at-a-reclaim.md) | Jobs that did so after the class: 2, then 544 |
| The drill: agents ignore their neighbours' traffic, and the client reads most jobs only once they are over | No storm of handshakes, and no unprovoked change of leader |

They ran only together, once, and on newer processors with more steal (8% against 3). The two changes to the failover share their credit. The client also began 27 s later and submitted more slowly, so the class met 11,000 unsaved jobs in place of 9,000.

## The second table, at 9adba06c

The same scenario and seed. The first table's figure is in brackets.

| Phase | Jobs | Limit | 50% | 90% | Last | One: median; p99 | Computing; sending; waiting for an order; for the ledger, % | Hosts' CPU; disk, % | Why the last were last |
|---|--:|--:|--:|--:|--:|---|---|---|---|
| **The whole** | 20,000 | 1,050 | 1,095 (1,153) | 1,222 (1,302) | **over 1,480** | | | 50 | We stopped with 271 unfinished |
| Submission and start | 20,012 | 131, the client's | 73 (50) | 126 (153) | 154 (186) | From its answer, 2.5; 6.1 | 3; 0; 97, nearly all in the client; 1 | 55; 3 | Submitted last |
| First saves | 20,000 | 116 | 187 (178) | 339 (406) | 608 (1,479) | 22; 207 | 6; 24; **67**; 3 | 63; 4 | The biggest controller |
| Steady saves, 690 to 775 s | 28,107 | 0.2 each | | | | **2.6; 37** (1.9; 24) | 34; 30; 16; 19 | 63; 8 | It was still moving jobs off shared hosts |
| The class | 2,310 | 58 | **77** (113) | 147 | 411 | 77; **247** (307) | 1; 2; **96**; 1 | 59; 4 | First saves held the links. **364 started over** (824). |
| The cut-off campus's lab | 371 | 14 | **15** (13) | 23 | 33 | 15; 32 (90) | 52; 12; 35; 1 | 63; 5 | The hosts' CPU, and their orders |
| The failover: each campus's first save | | 2 | 4.4 (11) | | **10.3** (15) | Sentinels' next saves: 3.9 to **27** (11 to 25) | | | The deputy had its hosts at 8.4 s (16.6). Its three sentinels took 16 to 27 s, and the nine others 4 to 7. |
| 300 hosts lose power | 1,180 | 15 | **14** (34) | 46 | 81 | 14; **72** (139) | 5; 2; **88**; 4 | 59; 7 | All were bound for the three labs that the class had emptied |
| 150 are killed and 50 paused | 1,050 | 6 | **28** (70) | 176 | 326 | 28; **322** (245) | 3; 8; **86**; 4 | 70; 10 | 265 of the biggest campus's 290 took over a minute, and many then met the reboot |
| Every host reboots | 19,636 | 71 | 78 (82) | 117 (139) | 216 (249) | 78; 149 | 17; 0; 79; 3 | 76; 12 | Half of the agents were back after 52 s, and the last after 131 |
| Results | 21,421 | 0.1 each | | | | 1.6; 25 (7.5; 139) | 0; 74; 0; 26 | 58; 9 | Uploads, in the reboot's wake |

**Table D's last row is still missed:** 14 and 72 s after the power-off, and 28 and 322 s after the kills, against 10 and 60. So are the failover's 5 s. Lost time was 12%, counting the unfinished jobs as all lost, and the median job lost 9%.
The first run's 30% is no fair match, as its stuck client saw most ends minutes late.

One machine's player ended at 380 s, when the cut's end interrupted a reading of its counters. So its 27 hosts met no later fault, and their later steps are missing. The two now take turns.

## The checker's verdicts

Both runs were ended early, and both clients fell so far behind that most answers were judged afterwards, by six processes. **Every answer that was judged was right:** 21,950 and 21,741 of 22,012. No check was changed.

| Promise | First | Second | What the hosts' steps show |
|---|---|---|---|
| P2, P3, P4, usage, links | Held | Held | |
| P1: two labs hold each save | 2 doubted | 58 | In the second run 57 had reached two other labs before their commit, and the other's holder was on the machine whose steps are missing. A status comes every 40 s, and these were first seen after their holders had changed. |
| P1: holders have their copies | 7 of 78,771 | 3 of 92,865 | In the six that we followed, a save or a change of holder had fallen between two statuses. |
| **Departures** | **12 jobs** | **114** | Real. A parked capture was given up for the older save, mostly for one step. The class's jobs that started over are not among them, probably as a harsher fault came before their next save. |
| **The failover's 5 s** | **Broken** | **Broken** | Real |
| No healthy job is interrupted | 6 | 1 | Three VMs froze for 75 s. The other was a move off a shared host, and was not traced. |
| Work at risk is shown | Held | 2 doubted | One stood halted for a minute, which the check takes for work. The other was not traced. |
| A discarded trial is not charged | 4 users | 2 | Not traced. The check allows 3 s an instance, and these jobs print every 10. |

## What stands in the way

**One core for each campus.** The biggest controller was 91 to 98% busy for 11 of the second run's first 18 minutes. In the first it spent about 10 ms for each transfer. The hosts' machines had two fifths of their CPU left. No single cause is over a quarter:

| Next | The measurement |
|---|---|
| Offering a freed slot goes through the waiting and moving jobs, with no limit on its turn | 19% of its samples from 690 to 885 s, while restores waited |
| Each booking from another campus settles all the links at once, and a refused one is tried again within 3 s | 12 to 16% during each fault |
| A reclaim's last saves wait among thousands of first saves | 96% of the class's time was spent before any order. We did not separate the links' queue from the controller's. |
| Each step of a running job's save waits for a pass through all the jobs that have news. Putting new jobs first must have lengthened that. | Under the deputy, while 2,000 jobs started, each of a sentinel's three steps waited 4 to 11 s |
| A save waits for a new holder's first copy, though both old holders are sound | A sentinel's 25 kB waited 155 s behind 9 MB that never arrived, and went only when its controller died |
| Collecting garbage stops a server for 2 s | It deposed a leader in the first run, and had an idle controller given up in the second |
| A deputy is chosen for its idle core, and so had the thinnest uplink for its relay | Relayed copies fell from 23 to 10 MB/s |

One such stall was found after the second run began, and is mended but was not run at this size. When every host said that it would reboot, planning replicas searched a whole campus for each of thousands of jobs. The biggest controller stood for 14 s, and lost its campus to its deputy.

Real jobs have 50 times the bytes and save every few minutes, so their controllers would have a fraction of these transfers a second. A lab's loss brings them just as many decisions at once.

## The third round of changes
