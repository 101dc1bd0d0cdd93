# The hour: 4,000 real agents on many machines

Emulated hosts had shown the leading broker at 7% of a core with 4,000 hosts. But their jobs print nothing, so the vault was idle.
The question was what real agents would find. They found the brokers, and it took two rounds to get every job through an hour,
and a third to pass the checker.
[The record of the runs](runs-up-to-0.3.0.md#the-hour) has the last run's figures.

## How to run on many machines

| Option | Why not, or why |
|---|---|
| One runner that commands every machine | It needs a channel of its own, which shares the network that the drill cuts, and dies with the power. |
| **Each machine plays the seeded trace by the clock** | Chosen. A machine that lost power reads the time and catches up. The cost: no fault can aim at a job's runner, and a cut must come from outside. |
| A network namespace for each agent | The machines drop packets for addresses that are not their own. So one host's power-off is a freeze, and hosts' links are not capped. |
| A campus's hosts dealt out among equal machines | Used in the first round, for fear that small labs' disks would fill: they get as many jobs and copies as large ones. It leaves a lab no link to cap. |
| **A machine for each lab** | Chosen in the second. The fear was unfounded: a lab gets about 40 jobs whatever its size, and the fullest disk had 11.5 GB. A machine's cap is now its lab's. It costs 80 machines and 239 cores, against 57 and 220. |

The witness read every job four times a second, which at 2,000 jobs is 8,000 requests a second. Now it does so for 18 small *sentinels* that
save every second, and samples the rest. Only sentinels can time a stall, since other jobs save every 20 to 100 s. In a storm the links
ration even them, to gaps of 4 s with no fault at all, so the check of the slowest one measures both. It was left as it is, and failed.

## Sizing

203 agents and 126 jobs on four machines, at 13b665b, took 0.015 of a core and 50 MB for each agent, jobs included, and 200 MB of disk for
each job. So 4,000 agents got 188 cores, not the 400 that had been guessed; they were 39% busy. The leader was at a fifth of a core, which
was put down to the witness. That run failed the 5 s too: one sentinel took 6.7 s after the leader's freeze.

### For three times the jobs

92 agents with 138 jobs of 32 MB, on four cores, took 2.5 cores and 14.6 GB once the first saves were over.

| | Measured | For 4,000 agents and 6,000 jobs of 32 MB | Of 16 MB, estimated |
|---|---|--:|--:|
| An agent | 36 MB, and 50 MB for each job: a runner keeps a small state whole, with a delta and buffers | 440 GB | 300 GB |
| A job | Its directory, and 10.5 MB of Python | 255 GB | 160 GB |
| Holders' disks | 62 MB a job, and growing | 370 GB | 190 GB |
| CPU | 1.4% of a core in agents and 0.4% in the job | 110 cores | 85 |

Forty computing jobs need 48 cores with their spare slots, and the servers and the client 26. That leaves 166 cores with 710 GB, in 51 machines that are not evenly loaded. So the mix's states were halved.

**That estimate was wrong, and the first twin collapsed:** 56% lost, and 1,225 restores with no fault. Its lab machines were 85 to 100% busy from the start, and full at 160 MB a host within three minutes.
Then the kernel killed jobs and agents. The estimate had come from four minutes with no storm, in which jobs saved once a minute, and had left out drafts and the captures that pile up on a machine that is behind.
The twin was also harsher than the hour: its 18 sentinels alone took 2.5 of its 17 cores. In the lab machines' logs, all 593 jobs that ran to their end exited with 0, so none met a damaged state.
But the machines were given back before the checker had finished, so **P1 to P4 are unconfirmed for that run.** It was quadratic in a sentinel's saves and in the faults, and is no longer.

| 48 agents and 72 jobs on two cores, once all have saved | Cores | Memory | Disk |
|---|--:|--:|--:|
| 16 MB, saved every 30 s | 1.3 | 5.9 GB | 2.5 GB |
| 4 MB, likewise, with numpy imported before the agents are forked | 0.7 | 3.0 GB | 0.8 GB |
| **The hour's jobs now:** 4 MB, at the product's own intervals for the hour's hazard, with a storm | 0.9 | 3.5 GB | 0.9 GB |

A save takes 0.14 s of CPU on its three hosts whatever its size, so smaller states would gain little more. **4 MB is a departure from the last hour's 32,** so its 0.97% is no baseline for the next. Links were scaled with the bytes, or restores would have been falsely quick.
Starting 6,000 jobs at once would take every core for half a minute, which no real pool would feel, so the pool fills over four minutes.
`hour-short`, below, gave way to `hour-twin`, which has a tenth of everything.

A computing job is `drills/computing/job.c`, run by the standard job as its only step. So its output is a hash chain like the rest, and the checker needs no exception.

### The second twin

At 68f05a2, seed 51617, on 12 VMs with 30 cores. It did not collapse. **But it was stopped at 1,005 s by a slip of the operator, and the checker did not judge it.** Of 986 jobs, 933 had been read, and all were right. Three more had just
ended. The other 50 were running, and undisturbed would have ended by 1,089 s. These figures are from its record, given an end at that moment. The cut of one campus, from 489 to 552 s, is missing from that record, so "only churn" includes it.

| Real, 400 agents | Result |
|---|---|
| Lost time of those 933, which leaves out the latest; of those never restored | 3.2%; 1.8%, on jobs of 2 to 12 minutes |
| The two computing jobs, against four runs outside | 3.7% |
| Restores; with no fault on the runner; stranded | 249; 0; 2 |
| Running again, median and p99: a lab's power-off; the stampede; one host's power-off | 5.0 and 10.2 s; 2.4 and 49 s; 3.3 and 55 s, through the servers' pause |
| Safe point to commit, likewise: only churn; the leader's loss in the storm; the servers' pause | 0.7 and 26 s; 1.2 and 24 s; 9.6 and 76 s |
| After the leader's power cut: a submission; the first save | 3.6 s; 3.2 s |
| The busiest uplink | 97% of its budget |
| The most of a core: a broker; a vault; a controller. The most memory of any | 70%; 32%; 49%. 156 MB |
| Lab machines: CPU at the median and p90; memory at most | 40 to 68% and 59 to 89%; about half |

The hour's jobs are four times as long, so the same faults should cost a quarter as much. But the 1.8% that jobs lost with no restore is not traced. It includes the servers' pause, and waits for a crowded core,
which do not shrink. **So 0.6% is not to be expected.** The leader was at 70% with a tenth of the jobs, though the same witness, and may well be the limit at full size.

## Power loss

| Run of 19 cuts; at first, seed 514762 | Result |
|---|---|
| 13b665b | Void, by two faults of the harness. The first broker's folder was copied without a sync, and the first cut took it; the other two carried on. And P1 failed: a survey after a cut blamed a host for a copy that it had rightly dropped 22 saves earlier. |
| 31eb1ae | Held. A survey now excuses a host only if `status` had shown a later save without it before its cut. Another reader accepted that change. |
| 585a95b, seed 532824 | Held, with output in packs. But after all the servers' cut one job made no save in 17 s, as one had at 31eb1ae. No check covers that, and the next cut took its log. The code suggested an upload that waited on a dead connection, while its restarted broker answered pings. |
| 688b309, seed 525590 | Held. With that fixed (d56dedc), the slowest save after the same cut took 5.5 s. But after a broker and a controller were cut together, three times of six it took 6.8 to 11.2 s. |
| 6843caa, seed 300087 | Held. After those six cuts it took 4.9 s at most. |
| b6ad3a5, seed 934615 | Held, with the same cuts at other times. After four of those six it took 4.4 s at most, and after one 5.6 s, for a first save that was already 5 s late. After the other, **both jobs on the two servers' campus went 14 s without a save.** `status` said that a controller served it again after 3 s, and the servers were back after 5. Their lab's machine sent about 60 Mbit/s for ten seconds, and then nothing for four. Not traced: the later cuts took the logs, which should be kept off the disk that is cut. |
| aa4532e, seed 934615 | **Failed Progress,** with the same cuts and the logs kept. P1 to P4 held. One large job of three was still running at 510 s. After the six cuts of a broker and a controller, the slowest save took **16.9, 14.2, 7.1,** 2.1, **27.3** and 4.2 s. Both are traced below, and neither is fixed. |
| aa4532e, seed 256022 | Stopped after 60 s, unread, to move to the next commit. |
| 12b6cce, seed 256022 | Held. After those six cuts it took 3.6, 4.1, 5.0, 2.8, 2.8 and 4.8 s. The seed differs and the stall's cause is still there, so this does not answer the failed run. |

### The stall: a booking that outlives its controller

The first guess was the cap: a large copy fills the lab's 100 Mbit/s, and small saves crawl behind it. But the link was idle for the last
seconds of the stall. So the run at aa4532e also sampled every socket once a second. Controllers do not log their grants, which are
inferred from the sockets and the code.

| The cut at 80 s | |
|---|---|
| 78.0 s | A small job on west captures a delta of 451 KB. |
| 78.3 s | A host on west is passing north's 121 MB copy on to south, by order of north's controller. |
| 80 s | That controller loses power. West keeps its own. |
| 86.4 s | The copy is last seen moving. West's link is then idle. |
| 93.5 s | The small save is seen leaving, and `status` shows it at 94.2 s. |

West books such a copy as a guest (`site/guests.py`), at a fixed rate of up to its whole budget, and a fixed flow makes way for nothing.
Only the ordering controller's `Abort` frees the booking. Otherwise it lapses 12 s after its last renewal, at the next chores, 2 s apart.
Played by hand against a controller's core at 12b6cce, with no cap, one abandoned guest delayed a copy of 100 KB by 13.2 s. Without the guest it
was ordered at once. So one controller's death can break the 5 s on fast links too; the cap only makes it likelier that a copy is under way.

The cut at 30 s went the same way. After the one at 238 s, a first save of 3.8 MB had reached only a second host on west when every machine
was cut, 16 s later. It seems to have been refused by south, whose way in was taken by the same large job: by a live copy until north changed
controllers at 243 s, and by its abandoned booking afterwards. The 7.1 s was not traced.

It was found too late to change the rationing and test that at full size, so it is **open**. Untried remedies: leave part of each link
unbooked by fixed flows, for small saves; dismiss a guest when the campus's own host says that its transfer is over; a shorter lease.

### The job that did not finish

It needs 240 s, and began from nothing eleven times, the last at 316 s. Its first save then took 22 s, for two hops of 121 MB at 12.5 MB/s,
and from there it saved every 2.3 s. The other two large jobs first saved at 172 and 183 s. At b6ad3a5 all three had saved by 96 s.
Twice it ran for over 35 s without finishing that save, sharing its links with the others' copies while controllers changed.
Whether the pool could have saved it then is not known. The run's limits were left as they were, and it was not repeated.

## The first rehearsal: swamped by handshakes

Six minutes at full size, at 0e21058. At 50 to 75 saves a second the leader used 72 to 90% of a core. When 400 jobs ended together, and again
after a 40 s pause, all three brokers sat at 100% for minutes, 30 to 47% of it in TLS handshakes. Each accepted 50 to 170 connections a
second and dialled up to 90. Saves fell to 12 a second, 1,850 jobs waited in `finishing`, and four fetches gave up.

The first suspect was the drill's client, which gave up after 2 s and dialled again. It was killed, and the brokers stayed at 100%. The backlog
took more than another minute to clear. A cancelled request closes its connection, so every impatience cost a handshake:

- A broker asked the others too if the leader had not answered in 0.1 s, and cancelled the losers (fixed in f291f8e).
- Idle connections were kept for 15 s, so every save made a new one; and a waiting host pinged on new ones (00dcc48).

**The client was changed too, after that failure,** which lightens the load. It waits longer after each silence, follows the leader and
keeps its connections, as the product's client does, and the witness keeps at most 128 requests open at a broker. The scenario and the
checks' limits stayed. Whether the brokers now survive a crowd of clients as impatient as the old one has not been tested.

## The first hour: swamped at the ends

At 30e6f8f the brokers accepted one or two connections a second, and the guess was that the trouble was over. But the leader still used 80%
of a core, on a flat profile. The pool held 2,000 to 2,420 jobs for 29 minutes, through the storm, the leader's death, the lab and the stampede.

Then the jobs began to end, at 8 a second, and for nine minutes the brokers were swamped with no fault in force. Up to 1,480 jobs waited in
`finishing`, five ended in the worst minute, and running jobs fell to 171, since the client's next submissions queued behind its fetches.
The leader's threads were reading output: a half-hour job has about 65 segments, each opened twice, and the client reads stdout twice.
Once the leader took over 2 s to answer, the others refused uploads and hosts moved from broker to broker. Its lease waited in the same
queue, so it was deposed ten times, and controllers lost their campuses. It recovered by itself. It began again at minute 58, when only
the sentinels were ending, with 3,000 segments each: two more elections. The first had come at minute 15, as the storm's 400 jobs ended on two brokers.

The run was stopped at minute 60, to leave the machines for the fixes. The 2,007 unfinished jobs have statuses and surveys, but no history or
output, so their restores are counted from sampled statuses. The leader's real power cut came 24 s after its freeze, by a slip of the operator.

| The checker's other findings | Cause |
|---|---|
| `status` understated the work at risk, 60,572 times | Real. It counted from the commit and not from the safe point. The check and the fix (7cd7268) both came while the hour ran. |
| One job lost its epoch "with no fault" on its host | Its host was among the 420 killed. The broker's clock put the loss 11 ms before the killer's put the kill. |
| Eleven sentinels "saw" a checkpoint that their history lacks | Their output was read after the stop, and their histories were not. |

## The short run: the pool holds, and readers starve

By 56e2890 the leader's lease no longer waited behind the crowd, questions to it were bounded, and two threads at most read output (10f1d76). `hour-short`
has the same faults, seed and client, and the same rate of ends, with jobs of 16 to 20 minutes. There was no needless election, the leader's
successor led after 2.2 s and not 4.5, and all 4,418 jobs succeeded. Two things failed.

- **Reads of output stopped for good at minute 17.** More arrived than two threads serve, their clients gave up and asked again, and the abandoned
  reads stayed in the queue. The leader grew to 3.3 GB, and `status` took 5 s. Minutes after the client had gone, no read was served. They
  flowed as soon as the leader was killed. So bounding the readers saved the pool, and moved the collapse to the users.
- **A controller ended by itself,** 4 s after the cut-off campus came back. aiohttp answers a ping inside `receive`, which raises
  `ConnectionResetError` if the connection is closing, and `Channel.receive_batch` let that pass as a bug. Another controller took its campus.
  It now ends only that channel.

The report counts one restore with no fault on its runner: that epoch was granted 90 ms after its host had been killed. Two of the three
strandings came in the stampede. For jobs that were not read in time, "running again" ends at the start that their history gives.

## The first round's figures

57 VMs, with lab links uncapped. The leader's one core was the limit: it spent 60 to 85% on 90 saves a second and the client, and it alone served output.

| Real, seed 808898 | `hour`, at 30e6f8f | `hour-short` (27 minutes), at 56e2890 | Target |
|---|---|---|---|
| Jobs, of 4,418 | 2,408 right; 3 whose `fetch` gave up; 2,007 not judged, as the run was stopped at minute 60 | All succeeded; **only 505 could be read in time**, all right. After the leader was killed, 3,889 more were read and right; 24 were not tried again. | All right |
| Lost time of those read in time; before the wave of ends | **10.5%**; 1.1% | 3.1%; 0.6% | |
| Restores; stranded | 1,847; 0 | 920; 3 | |
| 300 hosts lose power, to running again | 38 jobs, median 3.2 s, p99 **10.1 s** | 39 jobs, median 2.8 s, p99 **8.6 s** | 8 s at p99 |
| 420 hosts are killed at once: 210 jobs | Median 1.0 s, p99 14.2 s | Median 0.6 s, p99 12.6 s | |
| One host loses power | Median 3.3 s, p99 **93 s** | Median 3.0 s, p99 **41 s** | 5 s at p99 |
| The leader loses power in the storm: a submission; the first save; the slowest sentinel's | 4.9 s; **6.1 s; 13.3 s** | 2.6 s; 3.0 s; **5.6 s** | 5 s |
| The biggest campus's controller is killed: the same | 0.5 s; 0.5 s; 3.7 s | 0.5 s; 0.9 s; **11.0 s**, with another down | 5 s |
| The servers pause for 40 s: the same, from their waking | 0.7 s; 0.6 s; 5.7 s | 0.3 s; 0.1 s; 5.7 s | |
| Jobs interrupted by a server's fault, or by a campus's cut alone | 0 | 0 | 0 |
| Elections that no fault caused | **13** | 0 | |
| Uplinks: all bytes; the busiest 10 s, of its budget | 10.8 GB; **193%** | 6.5 GB; **188%** | 100% |
| A broker: mean share of a core; its peak; most memory | 54 to 66%; **129%**; 1.8 GB | 49 to 78%; **118%**; 3.3 GB | 70% |
| Its etcd member | 16 to 20%; 51%; 176 MB | 12 to 21%; 53%; 156 MB | 70% |
| A controller | 9 to 39%; **95%**; 431 MB | 11 to 35%; **96%**; 245 MB | 70% |
| The checker: copies read; holders' claims tested | 42,169; 14,669 | 16,354; 5,323 | |
| P1, P3 and P4, on the jobs that were read | Held | Held | |
| P2 | Broken by the three fetches | Held | |
| Progress | Broken: the leader's stall, and unfinished jobs | Broken: the leader's stall, unread jobs, and the crash | |

## The second round's rehearsals

[The vault got a process of its own](vault-process.md), and [a share of each uplink](uplinks.md). Starting 4,000 agents afresh takes 70 s, so
four short runs fitted into 45 minutes, each of a newer commit. All had the hour's pool, churn, storm and seed, and a real cut of the leader.
Their jobs were too short to have the hour's 65 segments, so 60 of them saved every 5 s. That made up to 155 saves a second, against the hour's 100.

| Commit | Also had | New leader | Slowest sentinel's save | Busiest uplink |
|---|---|--:|--:|--:|
| 585a95b, 17 minutes | The lab's cut, the stampede, and ends at 8 to 16 a second | 3.0 s | **5.3 s** | **201%** |
| d658bb8, stopped at 13 | The same | 3.2 s | **5.03 s** | 87% |
| 625c69e, stopped at 7 | The servers' pause, a campus's cut, a controller's death | 2.6 s | 3.8 s | 90% |
| 5613971, stopped at 2 | | 1.9 s | 3.6 s | |

The first settled the old question: all 4,418 jobs were read and right, with no needless election, and the leader's core stayed under 55%.
What was left was the 5 s. The election and the ledger's load took three of them, and the logs showed where the rest went.

| Where the time went | How it showed | Change |
|---|---|---|
| Uploads of output were refused during the election, and their hosts backed off | No capture was logged for 3 s, and then a double rate for 2 s. The first guess, that controllers were slow to order saves, was wrong: that line is logged after the upload. | They wait at the vault (0cbd027). 243 saves then came in half a second. |
| A host with no upload under way found its broker dead only afterwards, in 1.5 s | Sentinels of the leader's campus had a second gap | A small upload moves sooner (3005fb2) |
| etcd's leader died with the brokers' | The term was taken after 2.1 to 2.6 s, though the silence that frees it is 1.5 s | They are kept on different machines (0bfccf3). It was then taken after 1.6 and 1.7 s. |

The slowest sentinel is still one whose save committed in the last moment before the cut. It has nothing waiting, so it begins a whole save after the election.

Two faults of the harness were found by reading, before any run. The gauges told a broker's children apart by their order. And a player that was
started again after the leader's cut found no leader, so it would have started that broker at once. The cuts are now timed by a step that sleeps
until the moment, and came within 1.6 s of the freeze. One fault was found late: the client adds its 300 users before it begins, which takes up to
45 s. Its jobs then arrive late against the faults: by 2, 8, 19 and 33 s in these four runs, and 6 s in the hour. So the last two cuts met a younger storm.

## The second hour: every job right, and one check broken

At 688b309, with the scenario, seed, client and limits of the first. It was run once. The wave of ends that had swamped the brokers left the leader at half
a core and the vaults at 65 to 76%, and a job was fetched and checked 0.9 s after its end. Sentinels, with 3,000 segments each, were about as quick. A vault's memory followed
its open connections, at about a quarter of a megabyte each, and stayed near 600 MB.

**`status` understated the work at risk, 44 times, for seven jobs.** Two that were traced had been captured 40 and 14 ms before the servers froze. They committed 41 and 44 s
later, and then showed 0.4 and 4.9 s at risk. A save's age is passed on as a span of time, so that no two clocks are compared. It therefore leaves out
the time that a message waits for a frozen process. The rehearsal of that pause had been stopped early, and the checker refuses a run that has no end. So it was never put to this check at full size.

| Other finding | Cause |
|---|---|
| 12 jobs were stranded in the stampede, against 3 and 4 in the rehearsals | Nine had their runner and both holders among the 420 killed, and three among those and the paused. A fault in placement was suspected, but no pair of holders served more than two jobs. Of 5,000 other draws of 420 hosts against the same placements, the mean took 2.3 jobs and two took nine. So it appears to be chance. |
| One host's power-off: p99 32 s | 28 of 1,009 met a server's fault or their campus's cut, and waited a median of 28 s. Of the rest, 51 took over 5 s. The storm's jobs, which rewrite all their state, took a median of 8.3 s. |
| After the servers' pause, sentinels saved and then had a gap of up to 10 s | Not traced. One's push was refused by its holder, and waited. Nothing is promised here, but the first hour's slowest took 5.7 s, and this one's 11.6 s. |
| The returning broker's vault used over a core for a minute | It was catching up. The rehearsals' took half as long, with less to compare. Nothing stalled. |
| The storm's jobs were checked up to 22 s after their ends | 400 ended within a minute, on two brokers. The drill runs only eight `fetch` commands at once, so some of that wait is its own. |
| The report counts two restores with no fault on their runner | Their epochs were granted 0.03 and 0.21 s after the moment at which their hosts were killed. |
| The report gives the cut-off campus a submission of 360 s | An artefact. The cut was recorded 0.8 s late, after its probe had been answered in 0.1 s, so the report took the next fault's probe. The table below has the witness's figure. |

| Real, one run of 688b309, seed 808898, 69 minutes | Result | Target |
|---|---|---|
| Lost time; by job, the median and p99 | 1.20%; 0.79% and 9.8% | |
| Saves; restores; stranded | 371,608; 2,191; 13, each until a host returned | |
| From a job's end until its output and results were checked, with waves of 8 ends a second | Median 1.0 s, p99 21 s | |
| 300 hosts lose power, to running again | 37 jobs, median 3.4 s, p99 6.6 s | 8 s at p99 |
| 420 hosts are killed at once, and 100 paused | 192 jobs, median 1.2 s, p99 122 s; 12 stranded | |
| One host loses power | 1,009 jobs, median 3.1 s, p99 **32 s** | 5 s at p99 |
| The same, without the 28 that met a server's fault or their campus's cut | p99 **8.3 s** | 5 s at p99 |
| The leader loses power in the storm: a submission; the first save; the slowest sentinel's | 2.3 s; 2.7 s; 4.6 s | 5 s |
| The biggest campus's controller is killed: the same | 0.5 s; 0.5 s; 3.4 s | 5 s |
| The servers pause for 40 s: the same, from their waking | 0.9 s; 0.4 s; 11.6 s | |
| A campus is cut off for 3 minutes: the same, for the others | 0.4 s; 0.4 s; 1.4 s | |
| Jobs interrupted by a server's fault or a campus's cut; elections that no fault caused | 0; 0 | 0 |
| Uplinks: all bytes; the busiest 10 s, of its budget | 8.3 GB; 96% | 100% |
| A broker: mean share of a core; its busiest 5 s; most memory | 12 to 35%; **76%**; 289 MB | 70% |
| Its vault | 43 to 44%; **119%**; 733 MB | 70% |
| Its etcd member | 19 to 30%; 41%; 150 MB | 70% |
| A controller | 5 to 27%; **96%**; 301 MB | 70% |
| The checker: copies read; holders' claims tested | 89,760; 38,160 | |

Each vault was above 70% of a core for 4 to 6% of the time.

## The third round's rehearsal: a crowd gets leave at once

Nine minutes at full size, at 5bcdcb7, with the storm, a real cut of the leader and two pauses of the servers. This one ran to its end, so that the checker could judge it.
All 2,418 jobs were right, and the work at risk was never understated. The slowest sentinel saved 4.1 s after the cut, and 4.0 and 2.9 s after the pauses.
By a slip of the operator the players began 84 s late, so the first churn came together.

**One uplink carried 117% of its budget,** 23 s after the second pause, while jobs ended at up to 20 a second. A check of links was added that hour (824b391), and it failed.
The first guess was etcd, which is known not to be paced. But the machines' counters showed 15 MB going in three seconds from one campus's *hosts* to another's broker.
They had left their own during the pause, and had 200 KB of results each. A vault pays for a blob piece by piece, and then lets it come whole. Blobs of up to 256 KB took turns
at that, so equal ones that had come together were all paid for together. In a test, the first of 20 got leave when 98% of all their bytes had been paid for.

| Option | Why not, or why |
|---|---|
| One queue for all sizes | Output of 10 KB would wait behind parts of 4 MiB. Not built. |
| **A second queue, for small blobs of more than one piece** | Chosen (b791657). They get leave one by one, and still take turns with the large. |

The fix has that test, and was in the hour. But no wave of ends follows the hour's pause, so it has not met the same crowd at full size.

## The third hour: the checker passes

At 5b18753, with the same scenario and seed, once. It passed that commit's checker, and that of b6ad3a5, which excuses less. The machines were dealt out as before,
but they were new ones, and the delays between campuses were chosen afresh within the same range. So the lower shares of a core are no measure of any change.

| Finding | Cause |
|---|---|
| One uplink carried 113% of its budget, in the 10 s after the old leader's return | 30 MB came in two seconds, which ended as its member of the ledger began to vote. That fits [etcd's catching up](uplinks.md#what-is-left); the bytes were not counted by port. The second hour peaked at 96%. |
| One host's power-off: p99 28 s, and 160 s at worst | 16 of 997 met a server's fault or their campus's cut, and waited a median of 28 s. Of the rest, 60 took over 5 s, and one 42 s, stranded by three hosts' faults within 3 s. |
| 8 jobs were stranded | Each had its runner and both holders down: six in the stampede, and two at the change of classes. |
| The slowest sentinel saved 8.4 s after the servers' pause | Not traced in this run. It was 11.6 s in the second hour. |
| The drill's own probe took 4.1 s after the leader's cut, and the witness's submission 2.1 s | Not traced. The probe is one request that began just after the freeze; the witness sends four a second, to any broker. |
| The report counts one restore with no fault on its runner | Its epoch was granted 0.04 s after the moment at which its host was killed. |
| The report gives the cut-off campus a next save of 182 s | That is the campus's own, which cannot commit while it is cut off. |
