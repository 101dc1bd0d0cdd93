# The hour: 4,000 real agents on many machines

Emulated hosts had shown the leading broker at 7% of a core with 4,000 hosts. But their jobs print nothing, so the vault was idle.
The question was what real agents would find. They found the brokers. [The manual](../docs/drills.md#the-hour) has the figures.

## How to run on many machines

| Option | Why not, or why |
|---|---|
| One runner that commands every machine | It needs a channel of its own, which shares the network that the drill cuts, and dies with the power. |
| **Each machine plays the seeded trace by the clock** | Chosen. A machine that lost power reads the time and catches up. The cost: no fault can aim at a job's runner, and a cut must come from outside. |
| A network namespace for each agent | The machines drop packets for addresses that are not their own. So one host's power-off is a freeze, and lab links are not capped. |
| A machine for each lab | Small labs get as many jobs and copies as large ones, so their disks would fill. A campus's hosts are dealt out, except for the lab that loses power. |

The witness read every job four times a second, which at 2,000 jobs is 8,000 requests a second. Now it does so for 18 small *sentinels* that
save every second, and samples the rest. Only sentinels can time a stall, since other jobs save every 20 to 100 s. In a storm the links
ration even them, to gaps of 4 s with no fault at all, so the check of the slowest one measures both. It was left as it is, and failed.

## Sizing

203 agents and 126 jobs on four machines, at 13b665b, took 0.015 of a core and 50 MB for each agent, jobs included, and 200 MB of disk for
each job. So 4,000 agents got 188 cores, not the 400 that had been guessed; they were 39% busy. The leader was at a fifth of a core, which
was put down to the witness. That run failed the 5 s too: one sentinel took 6.7 s after the leader's freeze.

## Power loss

| Run, seed 514762, 19 cuts | Result |
|---|---|
| 13b665b | Void, by two faults of the harness. The first broker's folder was copied without a sync, and the first cut took it; the other two carried on. And P1 failed: a survey after a cut blamed a host for a copy that it had rightly dropped 22 saves earlier. |
| 31eb1ae | Held. A survey now excuses a host only if `status` had shown a later save without it before its cut. Another reader accepted that change. |

## The rehearsal: swamped by handshakes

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

## The hour: swamped at the ends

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
