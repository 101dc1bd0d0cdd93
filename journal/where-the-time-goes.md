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
7. Are all answers right when the storm, the power-off and the stampede run under snapshots, with 325 to 427 hosts? Each needs a machine to itself.

The third left the controllers as the limit. A fourth asks what doing less gains. Its scripts are first tried on 12 small machines.

8. With waiting made free, one rate for each transfer, no writes for words and cached placement, how near to its limit is each phase, and what is the limit then?
9. Why do jobs wait a minute after a reboot, which no simulation shows? Is it the leader?
10. Do the promises, the failover's 5 s and rules 17 to 19 hold at this size?

A fifth run looks for bugs, with a fresh seed. The fourth found two that no smaller run had shown, and the controller has changed again since. No cluster of full size could be had, so it leaves out two campuses: `eleven-thousand-day`.

11. Do the promises hold at this size with sealed proposals on every copy, epochs that are lent at once, and moves that stop their jobs?
12. Do the five changes that followed the fourth run help, and do [11306](bugs/11306-line-is-closed-before-its-hosts-call.md) and [11480](bugs/11480-one-unanswered-call-costs-a-last-capture.md) stay fixed?
13. Can every repeated step be put down to a fault of that very job?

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

## The checker's verdicts on those two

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

## What stood in the way then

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

The simulator's controllers are instant, so it could show none of that. `drills.bench.busy_controller` keeps each busy for five times the CPU that it really takes, on a third of the biggest campus.
It gave the real runs' pattern at the first try: a class that takes 75 to 87 s, and kills that wait for the reboot. So the changes were chosen on it.

Simulated, one run each of a seed that was not tuned on, on a busy machine. Each row adds to the one before. Times are a median and a p99, in seconds. Differences of a fifth are noise, and the kills' median jumps between two groups of jobs.

| Change | Saves in the first 6 min | Longest turn | The class | The power-off | The kills | The reboot |
|---|--:|--:|---|---|---|---|
| None | 3,118 | 2.4 | 87; 352 | 29; 54 | 70; 160 | 72; 143 |
| **An agenda.** A job's news is filed once, where each turn had sorted it all. Saves that hold links go before those that queue, a frequent saver before a rare one, and a queued restore's timer behind other restores' news. A job that is parked or halted counts as standing still, though its host is lent again. | **4,690** | 5.2 | **66**; 317 | 21; 49 | 69; 147 | **33**; 131 |
| A job that may not share cores passes over hosts that have none free, before anything else is weighed | **5,432** | 1.2 | 64; 293 | 15; 49 | 70; 148 | 33; 144 |
| An offer of slots ends with the turn | 5,384 | **0.33** | 66; 315 | 19; 57 | 142; 149 | 34; 144 |
| Other campuses' bookings are settled together | 5,345 | 0.28 | 64; 313 | 19; 56 | 144; 149 | 35; 144 |
| **A move off shared cores yields the link to restores** | 5,317 | 0.23 | 68; 316 | 15; 52 | **47; 74** | 35; 144 |
| A restore whose copy has queued 10 s for another campus takes a slot at home, even after a reclaim. The class's 90% fell from 190 s to **115**. This run shared its cores with tests. | 4,915 | 0.34 | 70; 281 | 21; 58 | 41; 71 | 33; 138 |

| Other changes | Their own sign |
|---|---|
| A large server leaves what has survived a collection out of the next. It walks everything again only once its memory has doubled and six hours have passed, or the machine is short. That walk still stops it. | With 3.75 million live objects, made in five steps: 1.6 to 2.1 s a collection, then at most 0.3 while they were made and none after |
| A save that has waited 10 s for a new holder, which was wanted only for its free slot, goes back to the old one | In a scripted pool where that copy never comes, saves stopped, and now go on. It is in the last two rows above. |
| The search for a holder with a slot asks first whether the host has one. **The third run showed this, and lacks it.** | On a full campus of 1,050 hosts: 3.3 ms a search, then 0.33 |

**Wrong guesses.**

- That a reclaim's last saves wait among first saves on the links. They have a restore's rank there already. They waited in the controller, and then for slots: the class's jobs need more room than the campus has.
- That the kills waited for the controller. With an idle one they waited as long. When the powered-off lab came back, hundreds of running jobs began to move there from shared cores, with a restore's rank and an earlier place.
- That settling the links for each booking was waste. Settling them together gained nothing that we could measure, since the same flows must be served either way.

## The third table, at 590967f5

The same scenario and seed, on 119 VMs with 472 cores, of which the hosts had 436. A tenth of their CPU was stolen. It took 294 core-hours. The second table's figure is in brackets.

| Phase | Jobs | Limit | 50% | 90% | Last | One: median; p99 | Computing; sending; waiting for an order; for the ledger, % | Hosts' CPU; disk, % | Why the last were last |
|---|--:|--:|--:|--:|--:|---|---|---|---|
| **The whole** | 20,012 | 1,050 | 1,117 (1,095) | 1,246 (1,222) | **1,880** (unfinished) | | | 35, to the end | Not traced. The times fit jobs that started over at the power-off or the kills. |
| Submission and start | 20,012 | 6, by the CPU | 51 (73) | 129 (126) | 149 (154) | 51; 147 | 3; 0; 97; 1 | 58; 4 | The client had submitted all within a minute. The two biggest controllers were 96% busy. |
| First saves | 20,000 | 116 | 177 (187) | **496** (339) | **713** (608) | 25; 221 | 5; 21; **72**; 2 | 52; 3 | The biggest controller, which now does everything else first |
| Later saves, outside faults | 52,900 | 0.2 each | | | | 2.6; 57. From 690 to 775 s: 1.7; 46 (2.6; 37) | 35; 22; 23; 19 | 50; 6 | The same controller |
| The class | 2,358 | 58 | **65** (77) | 86 (147) | 192 (411) | 65; **121** (247) | 2; 1; **96**; 1 | 45; 3 | Half of the jobs waited until their own hosts were lent again, at 60 s. **None started over** (364). |
| The cut-off campus's lab | 353 | 14 | **18** (15) | 37 (23) | 77 (33) | 18; 57 (32) | 33; 14; 52; 0 | 46; 2 | The hosts' CPU: the busiest had none left |
| The failover: each campus's first save | | 2 | 5.7 (4.4) | | **9.1** (10.3) | Sentinels' next saves: 4.3 to **12.6** (3.9 to 27) | | | The term was taken at 1.7 s, the leader led at 3.1, and the deputy had its hosts at 6.7 to 8.5 |
| 300 hosts lose power | 784 | 15 | **17** (14) | 30 (46) | 66 (81) | 17; **61** (72) | 5; 2; **88**; 5 | 42; 4 | Their controller was 96% busy |
| 150 are killed and 50 paused | 1,069 | 6 | **18** (28) | 85 (176) | 184 (326) | 18; **101** (322) | 2; 6; **89**; 2 | 53; 6 | The biggest campus's took a median of 80 s, and the next two's 9 and 5. It still had 1,400 jobs on shared cores. |
| Every host reboots | 19,192 | 71 | **111** (78) | 152 (117) | 183 (216) | 111; 166 (149) | 2; 0; **90**; 8 | 67; 11 | Half of the agents were back after 55 s, and the last after 93. See below. |
| Results | 21,904 | 0.1 each | | | | 2.4; 70 (1.6; 25) | 0; 85; 0; 15 | 48; 7 | Uploads, while the leader was 70 to 95% busy |

**The run reached its end, and all 22,012 answers were right.** No server was deposed or given up without a fault.

**Table D's last row is still missed:** 17 and 61 s after the power-off, and 18 and 101 s after the kills, against 10 and 60. So are the failover's 5 s. The tails are shorter, but the first saves and the reboot got slower.
Lost time was 14.7% (12%), and the median job's 13.9% (9%), which is mostly the reboot.

### Work that was repeated

Every line that a host's jobs printed was looked for in the committed output, with none of the checker's excuses.

| After | Jobs that repeated a step | |
|---|--:|---|
| The class | **2** of 2,358 | By 80 and 100 s. Their one machine stalled for 20 s before their last captures had left it: [9740](bugs/9740-a-last-capture-on-a-silent-host.md). |
| The reboot | 0 of 19,192 (114) | Five more stopped printing in the 10 s before it. The one that we followed had just moved. |
| A move, mostly off shared cores | **555** instances, from 640 to 889 s | By a median of 30 s, and 190 at worst. A job runs on while its saved copy queues. Yielding to restores can only have lengthened that, and the earlier runs did not count it. |

### The checker's verdicts

The client now has six processes. Hosts note each copy that they have stored, and a save that is first seen after a takeover counts those that had it before its commit. No other check was changed.

| Promise | Third | What the hosts' steps show |
|---|---|---|
| P2, P3, P4, work at risk, usage, links | Held | |
| P1: two labs hold each save | Held (58 doubted) | The notes did not yet name a copy's epoch, as they do now |
| P1: holders have their copies | 3 of 98,358 doubted | In two, later saves had gone to other holders between two statuses. The third's holder came by a repair, after its disk was read. |
| Departures | Held (114) | It tested 276 of the reclaims and 12,423 of the reboots. Harsher faults excused the rest, and the two jobs above. |
| **The failover's 5 s** | **Broken** | Real |
| No healthy job is interrupted | 1 | Its host was taken for lost, on the cut-off campus. Not traced. |
| A discarded trial is not charged | 37 users | By up to 3% in the eight that we read. The check allows 3 s an instance, and these jobs print every 10. In a rehearsal the excess was 10 s a job. The check was left as it is. |

The client still fell ten minutes behind. It read arrays more often as fewer of their jobs were left, and took the leader to 95%. That is mended, and was not run again.

## The three failures, at 325 to 427 hosts

Real, under snapshots, at 680a122e, on VMs of eight cores and 32 GB. With a namespace and a process of its own for each agent, all three ran out of memory. So they ran by `drills.spread`, whose agents share memory, and **their links were budgeted and not capped.**
On one machine the power-off and the stampede ran out of memory even so, and were begun again with the same seeds on several. The machines were short of CPU, so the times say little.

| Scenario, seed | Hosts; machines | Jobs | Restores; stranded | Lost time | Answers | The checker |
|---|---|--:|---|--:|---|---|
| `promises-storm-snapshots`, 633757 | 325; 1 | 160 | 12; 0 | 11.5% | All right | Held |
| `promises-power-off-snapshots`, 54894 | 325; 3 | 517, with its backlog | 104; 0 | 18.9% | All right | Held |
| `promises-stampede-snapshots`, 698641 | 427; 2 | 206 | 200; 17 | 40.2% | All right | Held, but for **work at risk** |

In the stampede 694 statuses showed too little at risk. The three that we read were of one job, and 2.5 s short of about 69. One machine's memory was full a minute earlier. It was not traced, and the record was not kept.
Hosts' disks are only sampled in such a run, so the three tested just 16, 13 and 1 of the holders' claims.

[A campus's stampede](campus-stampede.md) was run again too.

## What stood in the way of 0.6.0

**Still one core for each campus.** The biggest controller was over 90% busy for 15 of the run's first 20 minutes, while the hosts' machines had half of their CPU left.

| The biggest controller, % of samples | Starts, first saves and the class | The power-off | The kills | The reboot |
|---|--:|--:|--:|--:|
| Choosing runners | 12 | 4 | 10 | |
| Choosing holders | 17 | 5 | 14 | 3 |
| Of that, the search that is now ten times quicker | 10 | | 12 | |
| Granting links | 11 | 18 | 10 | 8 |
| Reporting its load | | | | 9 |
| All its decisions | 48 | 39 | 41 | 37 |

A fifth of the samples had broken stacks. Of the rest, nearly as much goes to sockets and messages as to decisions. So halving every decision would gain a quarter, and the next real step is to take the hosts' connections into other processes, or to split a large campus.

| Next | The measurement |
|---|---|
| After a reboot, jobs wait about a minute once their hosts are back | It was not the controllers alone: the third biggest was 67 to 74% busy, and its jobs took 108 s. The leader was 80 to 90% busy, with no cause over a seventh. Not traced further. |
| All the jobs on shared cores set out at once when a lab returns | The 555 above. A move should begin its save only when its link is free. |
| Restores after the kills still wait behind that | 80 s on the biggest campus |
| A failover rebuilds everything | 3.1 s pass before anyone leads, and 5.4 more until the deputy has its hosts. [A deputy that follows the campus](failover-at-scale.md#what-was-missed) was not built. |
| The deputy is still the campus with the thinnest uplink | That campus's own first save was the last, at 9.1 s |
| The leader unpacks an ended job's record twice for each report about it | 18% of its samples while 20,000 jobs ended |

## The rehearsal for the fourth run

125 hosts and 944 jobs on 12 VMs, at the same density, with the code from before the speed work. It took 8 core-hours. Its servers were under half busy, and yet **a reboot took a median of 78 s.** So that much was never the servers'.
Parking took until 28 s, agents were back at 45, their jobs were asked for at 49, and restoring took until 78, while the machines were 87% busy.

On three cores here, a job of 10 MB then took 0.28 to 0.36 s of CPU to park and 0.30 to 0.34 to restore, and an agent 1.6 to 2.1 s to start, with the reading of its copies. For 190 jobs and 28 agents on four cores, starting and restoring are 25 to 31 s at that speed, after the 30 s off. The VMs took 48.
Packing and unpacking are a tenth to a quarter of each, and the sandboxes and the engine a fifth to a quarter. Two savings were seen and left, since they help only tiny jobs on crowded machines: a size is estimated by packing up to 4 MB, and each job looks through all processes for an out-of-memory killer.

## The fourth table, at 5399bbf5

The same scenario and seed, on 120 VMs with 476 cores, of which the hosts had 440. About 8% of their CPU was stolen. It took 323 core-hours. It had most of [waiting is free](waiting-is-free.md), [one rate](one-rate.md), [remarks](remarks.md), [cheap placement](cheap-placement.md), and the work on [the leader](cost-of-the-leader.md) and on [messages](cost-of-a-message.md).
The third table's figure is in brackets. That run was on other machines, and also lacked the bug fixes since 0.6.0.

**The client began 48 s late,** since adding its 300 users took 77 s. So the class met younger jobs than before, and the storm came 9 s before the failover and not 60. Times of the first three rows count from the first submission.

| Phase | Jobs | Limit; target | 50% | 90% | Last | One: median; p99 | Computing; sending; waiting for an order; for the ledger, % | Hosts' CPU; disk, % | Why the last were last |
|---|--:|---|--:|--:|--:|---|---|---|---|
| **The whole** | 20,012 | 1,050; 1,300 | 1,078 (1,117) | 1,188 (1,246) | **1,892** (1,880) | | | 35, to the end | The times fit the killed jobs that repeated up to 686 s |
| Submission and start | 20,012 | 6; 12 from the last answer, which was **37** (90) | 37 (51) | 95 (129) | 144 (149) | From its answer: 1.8; 12 | 4; 0; 94; 1 | 58; 4 | The submissions took 107 s. Replicas filled the uplinks, and left the vaults a twentieth. |
| First saves | 20,000 | 116; 230 | 143 (177) | 252 (496) | **319** (713) | 45; 165 (25; 221) | 7; 14; 78; 1 | 59; 4 | The labs' links, and late starts |
| Later saves, outside faults | 70,165 | 0.2 each | | | | 2.7; 36 (2.6; 57) | 27; 30; 31; 11 | 54; 6 | The biggest campus's queues |
| The class | 2,344 | 58; 116 | 52 (65) | 69 (86) | 115 (192) | 52; 81 (65; 121) | 3; 2; 92; 2 | 53; 4 | Many waited until their own hosts were lent again, at 60 s |
| The cut-off campus's lab | 351 | 14 | 9.6 (18) | 18 (37) | 69 (77) | 9.6; 27 (18; 57) | 53; 7; 39; 1 | 42; 2 | The hosts' CPU: the busiest had none left |
| The failover: sentinels' next saves | 12 | 2; 5 | | | **8.8** (12.6) | The first after 5.0 | | | The leader led at 2.9 s. A submission was taken at 3.4. |
| 300 hosts lose power | 1,098 | 15; a median of 8, and 30 | **9.7** (17) | 31 (30) | **58** (66) | 9.7; 43 (17; 61) | 10; 6; 74; 10 | 44; 4 | Waiting for an order, with the controller 79% busy. It hit two fifths more jobs than before. |
| 150 are killed and 50 paused | 1,075 | 6; 6, and 12 at p99 | **15** (18) | 88 (85) | 198 (184) | 15; **177** (18; 101) | 4; 4; 90; 2 | 63; 8 | They queued for the one lab with free slots, whose link was booked and half idle. The last met the reboot. |
| Every host reboots | 19,984 | 71; 65 and 140 | **78** (111) | 100 (152) | **152** (183) | 78; 124 (111; 166) | 30; 0; 68; 1 | **82**; 12 | The median is the rehearsal's: the hosts' CPU. The last were behind the biggest controller, at 94%. |
| Results | 22,012 | 0.1 each | | | | 1.8; 36 (2.4; 70) | 0; 81; 0; 19 | 54; 8 | Uploads |

**All 22,012 answers were right. Lost time was 10.6%** (14.7), against a target of 7, and the median job's 8.7% (13.9). The pool committed 235,000 saves.
The biggest controller was over 90% busy for **5** of the first 20 minutes (15), and at most 72% in each of the first ten. Only the class's target was met.

| Work that was repeated after | Instances | Median; p99; worst, s |
|---|--:|---|
| A move | 641 (555) | **8.2**; 31; **213** (30; 190 at worst) |
| The class | 1 of 2,316 | 2 at worst |
| The reboot | 3 of 19,737 | 18 at worst. Their moves met it. |
| The power-off | 1,098 | 154; 435; 494 |
| The kills | 1,076 | 45; 680; 686 |

`drills/spread/repeats.py` counts that from the hosts' steps. Its first version took a trial beside a paused host for a move, and its second counted a kill's loss again at each later move. The worst move is [11306](bugs/11306-line-is-closed-before-its-hosts-call.md).

**The leader's vault crashed** at 1,351 s, through one of the new changes: [11404](bugs/11404-counting-objects-crashes-a-broker.md). The history checker held P2, P3, P4, usage and links. It found the crash, and the failover's 5 s broken. It timed a submission at 11.3 s, though another was taken at 3.4: the drill's own client went round to the dead broker.
[Its other doubts](doubts-at-full-size.md) were three holders' claims, two repeats after orderly stops, 28 statuses of work at risk and 17 users' charges.

| The biggest controller, % of samples | Starts and first saves | From 700 to 900 s | The reboot and after |
|---|--:|--:|--:|
| Its share of a core | 35 to 55 | 78 to 93 | 93 to 96 |
| All its decisions | 46 | 46 | 37 |
| Choosing runners; holders | 2; 6 (12; 17) | 5; 3 | 1; 2 |
| Granting links | 11 | 5 | 9 |
| Offering slots to jobs that wait to move | 2 | **22** | 1 |

A fifth of the samples had broken stacks.

### What was changed after it

None of these has run at this size.

| The run showed | Change | Its own sign |
|---|---|---|
| Submissions and inputs crawled | [Replicas wait for a rush of starts](bugs/11703-replicas-starve-new-jobs.md), and [a vault that is held back books part of the uplink](uplinks.md) | In a small real drill, starts took 7 s in place of 37 |
| Offers to movers took 22% | [They are made only when a slot has come free](cheap-placement.md#offers-to-jobs-that-are-on-their-way) | 11.8% of the benchmark's core, then 2.4% |
| A link was booked and half idle | [Queued restores overlap](cheap-placement.md#what-jobs-still-wait-for) | Simulated with real transfers' fixed cost: a median of 50 s, then 35 |
| Moves repeated a save and a transfer | [The two overlap](waiting-is-free.md) | Half the repeated work, in one simulated run |
| The new leader's early core blocked its loop | [It is built beside the loop](failover-at-scale.md) | Emulated, the worst save took 3.6 s |

## The fifth run, at 5cfc3c84

`eleven-thousand-day` with the fresh seed 160000777: 1,701 agents and 11,300 jobs on 70 VMs with 276 cores. It took 183 core-hours, and a failed start of a larger cluster was charged about 33.
The biggest campus is as before, but has far fewer slots elsewhere to borrow, and two brokers are behind thin uplinks. So its times cannot be set against the fourth run's.

**All 13,312 answers were right, no node crashed or logged a traceback, and lost time was 12.3%.** The biggest controller was over 70% busy for an eighth of the time, and at most 93%.

| Phase, s | Jobs | 50% | 90% | Last | Waiting for an order, % | Work repeated: median; worst |
|---|--:|--:|--:|--:|--:|---|
| Starts, from the run's beginning | 11,312 | 37 | 68 | 120 | 95 | |
| First saves | 11,300 | 139 | 236 | 320 | 82 | |
| The class | 1,417 | 64 | 69 | 83 | 93 | None |
| The cut-off campus's lab | 381 | 9.0 | 15 | 71 | 51 | 133; 273 |
| 300 hosts lose power | 1,519 | 10 | 19 | 49 | 70 | 156; 529 |
| 150 are killed | 1,056 | **73** | 103 | **220** | 92 | 37; 734 |
| Every host reboots | 10,750 | 68 | 97 | 135 | 78 | None |
| Moves | 942 | | | | | 2.6; **96** |

The class's and the kills' medians are just past the minute for which their hosts were away. Probably they queued for the one lab with free slots, as before, and so waited for their own hosts. That was not traced again.

The history checker held P1 to P4, links, usage and work at risk. [Its account of work](history-checker.md#an-account-of-repeated-steps) judged 646 reclaims and 6,995 reboots, and found a cause for every repeated step. It objected to three things.

| Objection | Real? |
|---|---|
| After the leader and the biggest controller lost power, the slowest sampled save took 10.7 s | Yes: [419](bugs/419-five-seconds-missed.md) |
| Job 140.14 was interrupted | It was stopped for a slow move off shared cores, and stood for 39 s. That is the price of [11209](bugs/11209-a-move-repeats-work.md), and the check wants a move to go on within a second. |
| Five users were charged for discarded trials | No: none of them had one. [The check misses work between printed lines](doubts-at-full-size.md#charges). |

Five moves repeated far more than the rest: [11970](bugs/11970-moves-after-a-cut-repeat-work.md).

## Old against new, in simulation

`drills.bench.busy_controller --slowdown 3` now has a busy leader too, and charges for hosts' reports and for the messages between servers. Its leader has no ledger, vault or readers, and so is far idler than a real one.
On a quiet VM, the code from before the speed work (1f9f2dd8) and after it (db8862c4) ran in turn, three times each, on the fresh seeds 159101 to 159103. A range spans all nine runs, and what got worse is bold.

| | Before | After |
|---|--:|--:|
| The biggest controller's CPU, s | 421 to 485 | 227 to 240 |
| The leader's | 68 to 83 | 42 to 47 |
| Minutes over 90% busy, of 14 | 0 to 2 | 0 |
| Saves in the first 3 minutes | 2,486 to 2,665 | 4,010 to 4,088 |
| Starts, p99, s | 4.4 to 6.7 | 1.3 |
| First saves, median | 89 to 95 | 70 to 71 |
| First saves, p99 | 367 to 471 | 261 to 325 |
| The class, median | 62 | 61 |
| The class, p99 | 89 to 251 | 90 to 92 |
| The power-off, median | 13 to 17 | 6.0 to 6.3 |
| The power-off, p99 | 35 to 43 | **115 to 121** |
| Its jobs that started over | 69 to 89 | 19 to 36 |
| The kills, median | 44 to 55 | 41 to 61 |
| The reboot, median | 33 | 31 to 33 |
| The reboot, p99, which the run's end cuts off at 144 | 113 to 136 | **128 to 144** |
| Work that all moves repeat, s | 13,500 to 14,400 | 134 to 181 |
| Lost time, % | 14.8 to 15.3 | 14.2 to 14.8 |

So the controller does half the work, where a third was the aim. Lost time hardly moved, since this small pool was waiting for links and not for its controller.

**The power-off's tail was three times as long.** Some dozens of jobs booked slots behind another campus's thin uplink: [11705](bugs/11705-restore-queues-afar-though-it-could-share.md). Its fix came after this commit, which was overlooked, so the tail was listed as open for a while. At aac87729 the same three seeds gave 27.6, 27.3 and 26.0 s, in one run each.
The jobs that were still down 144 s after the reboot had shared hosts since the power-off. Their own hosts came back with every slot taken, so some 120 queued for the large lab's link, which passed 1.3 a second. They could share again, but jobs that compute would lose as much time that way.

Seven hours of the teaching week's twin, on the fresh seeds 159201 to 159203, lost 3.21, 2.04 and 2.08% at 11f3f143. Before the speed work they lost 3.27, 1.97 and 2.02, and with 0.6.0 3.59, 2.06 and 2.04. So the rise since 0.6.0 that three other seeds had shown does not hold on these.
[The fault simulation](seeds-beside-the-speed-work.md) is no worse.

## 32,000 jobs with output

`drills.bench.traffic` ran three times at aac87729 on a quiet VM, and [the manual](../docs/performance.md#large-pools) has the figures of two. The third met a noisy neighbour, and only the end of its output was kept.
0.6.0's own benchmark cannot run: its imitated hosts crash on their first download. All three runs had one election before the measurement began, which was not traced.

## Where it breaks next

`busy-controller-doubled.toml` has twice the jobs on twice the slots, twice the faults, and one user with six tenths of the jobs. Its links are not doubled. One run, of seed 159104 at db8862c4, on a busy machine:

| | Result | What gives way |
|---|---|---|
| The biggest controller | Over 90% for 6 minutes of 14, with no turn over 0.3 s | Its core, at about 90 saves a second |
| Starts | p99 3.1 s | |
| First saves | A median of 187 s, p99 700, and 57 jobs never | The labs' links |
| Three labs lose power | A median of 14 s, p99 201. **719 of 1,520 jobs start over.** | Probably they had no save yet, and drafts only in their own labs: [9722](bugs/9722-young-jobs-start-over.md) |
| The class; the kills | Medians of 74 and 68 s | Not traced |
| The reboot | A median of 43 s. **Over a tenth were still down at the end, after 143.** | Not traced |

One of six fills of an emulated pool of full size, at 3bc6a44c, never recovered from 70 s of overloaded cores: 8,451 jobs were unsaved after 300 s, and 2,946 healthy ones started again. It was not traced, and may have been [11703](bugs/11703-replicas-starve-new-jobs.md).

## What stands in the way

| Missed | Cause | The measurement |
|---|---|---|
| The whole, and 7% of lost time | A reboot alone costs a job of 930 s over 7%, even at its limit. And jobs are saved as if they ran for hours, so a kill costs some of them 11 minutes. | 78 s of 930 are 8.4%. A tenth of the killed jobs repeated over 490 s. The least assumed hazard gives an interval of 630 s; that was calculated, and the long intervals were not traced. |
| Starts | The vaults' share of the uplinks, which has since been raised | 12 submissions took 1.7 s before the first saves, and 4 to 10 s after. From its answer, the median job ran in 1.8 s. |
| First saves | The largest lab's own link, which the limit ignores | [4.9 first saves a second leave it](waiting-is-free.md#what-stands-in-the-way) |
| The power-off's and the kills' tails | The campus's free slots are behind one lab's link | [1.7 restores a second arrived, of 5 that it could carry](cheap-placement.md#what-jobs-still-wait-for), and 250 queued |
| The reboot | The hosts' CPU, at seven times a real lab's density | The rehearsal's median was the same, with idle servers |
| The failover | 2.9 s pass before anyone leads, and a save then takes as long as ever | [419](bugs/419-five-seconds-missed.md). Outside faults the median save took 2.7 s on these machines. |
| Moves | A job runs on while its last changes travel | [11209](bugs/11209-a-move-repeats-work.md) |
| No minute over 90% | A campus that has lost a lab saves far more often, and nothing counts the controller's core among what a save costs | 100 saves a second from 660 s on. No cause but the offers is over a ninth. [Compiling would take off about a third, and a process for connections a quarter](cost-of-a-message.md#two-further-designs). |
