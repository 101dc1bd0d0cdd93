# Real hosts that lend every core

## On one machine

`promises-full-hosts` at three tenths of its size had 49 agents of eight slots behind NAT, and 333 unchanged jobs. It ran at 91360eee with seed 4014, on 32 cores that were otherwise three quarters busy.
Every answer was right, and every check held. Lost time was 6.2% on jobs of under seven minutes, and links peaked at 87% of their budgets.
Jobs ran again a median of 7 s after the power-off, and 20 s after the stampede. The second figure is void: the drill took 25 s to kill eight hosts, probably as each of its system calls waited for the checker's thread.

A job took 56 MB, of which 35 were in its agent, and 1.5% of a core in the storm. So 128 GB hold under 2,000.

**The whole scenario has not been judged.** At 6fd2cee2, with seed 17743, its 1,099 jobs filled the machine's 70 GB of free disk in about three minutes, and we stopped it. We had sized it by memory alone.
There were 3,519 copies of 23 MB, or 3.2 a job. The lab of one host had about 140, against a median of 16, so [2692](bugs/2692-a-lab-of-one-host-hoards-copies.md) is not cured behind NAT.

## Two questions for more machines

1. **What does real networking cost a full host?** With 0.4.0, eight large jobs lost 2.2 to 2.4% on one machine, and 13% on separate ones. [We guessed](target-pool.md) that the machines' tunnel was the gap, and never measured it.
   One machine cannot say, as it has only loopback. It takes four hosts of two cores and a server, three times over for three runs: 27 cores.
2. **Do the promises hold with 20,000 real jobs?** They need 1.1 TB, and imitated hosts have no copies for the checker to read. `twenty-thousand` takes 60 machines of eight cores, and ten for its servers and client.
   A twentieth of it comes first, to size those machines.

## The first answer: the network is a fifth of it

Three pools ran side by side on VMs, first at f3796da0 and then at e6ae0a1, each for 5 minutes of warming up and 15 of measuring. Each had four hosts of two cores and 8 GB, capped at 1 Gbit/s and 200 MiB/s of disk.
They lent the default 5 GB of memory, so two jobs of 2,000 MiB left no room for a capture or a draft. The budget for writes was 330 GB. The new jobs were unchanged, and the old ones kept their state in a mapped file.

| Means of eight jobs | Unchanged, at f3796da0 | Saving themselves, at e6ae0a1 |
|---|---|---|
| **Expected lost time, %** (target 3) | **7.1, 5.0,** and one void | 41, 35, and one that never began |
| Without steal | 6.3, 4.4, 4.3 | 40, 35 |
| The agent, in points of a job's core | 2.2, 1.8, 1.6 | 4.1, 2.1 |
| The machines' tunnel; their interrupts | 1.1, 0.8, 0.6; 0.4, 0.3, 0.2 | 1.4, 1.0; 0.7, 0.4 |
| Age of the checkpoint, s | 407, 417, 439 | 178, 357 |
| GB that an agent wrote a day | 349, 235, 206 | 478, 337 |

- **The guess was wrong.** The tunnel took 4.8 to 5.5 CPU seconds a GB for both ends, and not 25. With interrupts, networking is about a fifth of the loss. The agent is a third, at 10 to 14 s for each GB sent, and work at risk 0.85 points. Steal was 1 to 1.3 points, against 0.3 in the runs outside.
- **One run is void,** as a neighbour took 13% of one VM during its run outside. One of the old runs was submitted before its fourth host had joined, by a slip.
- **The old figures are not the published 13%.** Seven of eight medium and heavy jobs lost 51 to 99%, while light ones lost 2 to 7. That looks like states left on the disk for want of memory, which we did not confirm.
- **The window is too short.** Only four of the 24 new jobs had a whole cycle in it, so it still holds second saves. Those were priced at 26 to 105 s, from the first, and the next came ten minutes later. The price then fell to 1 to 2.5 s for two light jobs. A first save should not price the next.
- **Pauses were far over table A's.** On two hosts the first took 7 to 17 s ([2570](bugs/2570-captures-spill-to-disk.md)), the second 2.4 to 7 s, and later ones 0.5 to 1.8.
- **Only nine of the 24 restores were checked,** and were exact. `hold` now saves first, and the holds used up the drill's time for the rest. That is mended.

## The twentieth

151 agents and 1,102 jobs on five VMs, at f3796da0 with seed 160664. Every answer was right, and P1 to P4 held. **Progress broke,** by a fault of the layout: 50 agents each lent 8 GB of one disk that had 23 free.
It filled, and 484 instances were lost and restored. A job with 1 MB of its own has a copy of 22 MB. It also found two faults that one machine had hidden.

- A routed pool relayed everything between its campuses, because its servers were named by DNS ([2752](bugs/2752-dns-name-taken-for-a-nat.md)).
- A lab of one host got 295 copies, against a mean of 15, as holders were drawn by lab.

A rehearsal on one machine, with 2 GB lent to eight jobs, had failed the checker's P1. A host had given up a surplus copy to make room, which rule 5 allows once the ledger names two others. The checker now knows that case.

## The second answer: every job was right, and two checks failed

One run of `twenty-thousand` at 59c8ae9d, with seed 720282, on 118 VMs with 464 cores. Each campus's hosts were dealt out 28 to a machine of four cores, so that no disk filled. [The manual](figures-before-0.5.0.md#20000-jobs-on-3000-hosts) has the figures.
The hosts' machines were only 17% busy, but memory and disk were 70% full. Waiting for the last 70 jobs took a fifth of the run.

| Finding | Cause |
|---|---|
| **P1's check failed twice** in 138,790 claims | The checker's, by the record. Jobs 105.70 and 149.1 each saved checkpoint 5 shortly before the stampede killed one of its holders. A repair named a host that had an older copy, and no status was sampled between. The checker took that host for a holder from the time of the save, and had read its disk at 776 and 777 s. Both killed holders' disks, read before they started again, had checkpoint 5. The checker [now knows that case](history-checker.md#a-holder-that-came-by-a-repair). |
| **Progress failed:** after the leader's loss in the storm, the slowest sentinel saved in 7.1 s, and not 5 | Controllers reached the new leader about 4 s after the fault, and the first save came at 4.7 s. The rest is not traced. |
| The drill's own submission took 35 s then, and the witness's 4 | Not traced. The drill's client keeps its connections to a silent broker, and waits longer after each silence. |
| After the stampede, restores took up to 246 s | The lab of 300 had just come back empty, and had nearly all the free slots. All 673 statuses of restores in one sample named its campus, and the two jobs that we followed were bound for that lab. So they probably queued behind its one link, while jobs ended elsewhere. A queued restore should move to a nearer slot. |
| After the power-off, a median of 52 s | The campus was full, and uplinks were at 80 to 100% of their budgets. We did not separate the two waits. |
| Two restores had no fault on their runners | The checker blamed no interruption. We did not look further. |
| The leader grew to 1.6 GB | Not traced. The witness had also cancelled 16 million jobs. |
| The campus of one lab ran nothing until the others were full | It can save only across its uplink. |

## The question again, for 0.6.0

**What do computing jobs lose on separate hosts that lend every core, over whole cycles of saves?** The first answer's window held whole cycles for only 4 of 24 jobs, and the save path has been rebuilt since.
One machine cannot say: its hosts share memory, a disk and a loopback. A pool takes four hosts of two cores and a server of one. Three run with the first answer's budget of 330 GB, under which cycles fit the window, and one with the default: 36 cores for half an hour.

## The answer for 0.6.0: 3.8% by default, of which networking is a quarter

Real, at 8f5ffb14. Four pools ran side by side, with the first answer's hosts, caps and `mix` of jobs, and 18 GB of disk lent. Each had 200 s of warming up and 21 minutes of measuring, and its hosts had run the same jobs outside for 50 s.
Fifteen hosts had Linux 7.3, and one 6.18.

| Means of eight jobs | The default budget, 80 GB | 330 GB | 0.5.0, with 330 GB |
|---|--:|---|---|
| **Expected lost time, %** (target 2) | **3.8** | **5.7, 8.4, 7.6** | 7.1, 5.0 |
| Its jobs' range | 1.7 to 5.9 | 1.8 to 13.1 | |
| Without steal | 3.3 | 5.2, 6.2, 5.7 | 6.3, 4.4, 4.3 |
| The agent, in points of a job's core | 1.2 | 2.1, 2.1, 2.5 | 2.2, 1.8, 1.6 |
| The machines' tunnel; their interrupts | 0.7; 0.3 | 1.2, 1.2, 1.4; 0.5, 0.6, 0.5 | 1.1, 0.8, 0.6; 0.4, 0.3, 0.2 |
| Steal; in the runs outside | 1.6; 0.9 | 2.4, 3.1, 3.8; 1.6, 0.6, 1.6 | 1 to 1.3; 0.3 |
| Age of the checkpoint, s, which is 0.7 points | 353 | 353, 333, 363 | 407, 417, 439 |
| GB that a host sent | 3.6 | 6.8, 6.9, 7.1 | |
| The agents' CPU for each, both ends, s | 8.0 | 7.8, 7.7, 8.7 | 10 to 14 |
| Jobs with a whole cycle | 5 of 8 | 18 of 24 | 4 of 24 |

The machine's figures are over the whole window, and a job's over its whole cycles, so the rows do not add up exactly.

- **With 330 GB, 0.6.0 lost no less than 0.5.0.** A GB costs the agents a third less, but more GB were sent. At least 12 whole copies went to a third host within the window, which is 25 of 83 GB. They were probably spares, which the default budget does not allow.
  A spare is sent once, so over 16 hours it would cost 0.05 points. While one was on its way a job lost about a fifth of that minute.
- **The floor here is 1.8%,** and 0.8% on loopback. That is the best interval for each class, if a changed GB costs 3 CPU s on three hosts, which is [the roofline](save-roofline.md), and 13 more in the tunnel and its interrupts, as measured. With the agents' measured 16 s it is 2.6%.
  So most of the miss is the cost of a byte, and not the choice of intervals. These pages are noise. Real programs' pack to between a fifth and four fifths.
- **Heavy jobs still have no whole cycle,** but for one: they are saved every 20 minutes or more. Their second save, and some jobs' third, fell in the window.
- **First pauses took 6 to 19 s,** as 2 GB went to a disk of 200 MiB/s for want of memory. Later ones took 0.3 to 2.9 s, and a heavy job's 3 to 8.
- **18 of the 32 restores were checked, and were exact.** The rest had not begun, or not ended, when their 170 s were over. All eight jobs of a pool were held at once, each was bound to its host by a label, and copies had taken up to 17 of a host's 18 GB.
  Some said that they waited for disk. Most medium jobs said only "for a free slot", for up to two minutes, although their host had one. That was probably disk too, and was not traced.
- The run outside was too short for so much steal: it lost 0.5 to 4.5%, and makes single jobs' figures uncertain by 2 points.
