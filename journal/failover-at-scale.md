# A failover with 32,000 jobs

**Problem.** When the leader and the biggest controller die, every job's next save is to follow within 5 s. With 32,000 jobs [the slowest took 14 to over 25 s](cost-of-the-servers.md#a-failover-second-by-second).

All figures are from four cores of a machine at a load of 45 to 100, where the same work varies by a half. Each is one run, unless it says otherwise.

## Measuring it on four cores

| Tried | Result |
|---|---|
| The whole pool, emulated | It never warmed up. Starved hosts were taken for slow or silent, and 413 saves were made in two minutes. |
| The biggest campus and the smallest, emulated: 1,480 hosts and 11,100 jobs | It held, and gave the profile below. But the imitated hosts took 2.3 of the four cores after the fault, and most saves took over 20 s. Its times say little. |
| `drills.bench.leader --jobs 32000 takeover` | The leader's part |
| **`drills.bench.takeover`,** new | The deputy's part. The product's cores, on a clock that moves by the controller's CPU time, so that hosts and the leader cost nothing. Frames cost a fixed 50 µs. It has no output, no drafts and no second campus at work. |

## The timeline

| Step | Grows with | Before, s | Now, s | How known |
|---|---|--:|--:|---|
| A follower takes the term | | 0.5, or 2.5 if etcd's leader died too and cores are short | The same | Logs |
| It reads the ledger | Jobs | CPU at 11,100 jobs: 0.9 in the broker and 1.0 in etcd | CPU at 32,000: 0.7, and none in etcd | Profile; logs |
| It builds its core | Jobs | CPU 0.9 | The same | Timed alone |
| It waits for the last controller | | 0.5 to 0.7 | The same | Its settings |
| It makes every `Assign` | Jobs | CPU 0.2 | The same | Timed alone |
| The deputy takes in 11,200 jobs | Jobs | CPU 0.8 | CPU 0.3 to 0.7 | `takeover` |
| 1,400 hosts say hello | Holdings | CPU 1.2, over 1.9 | CPU 0.7 to 1.0, over 1.3 to 1.6 | `takeover` |
| The saves that waited | The time so far | 4.5 | 0.6 to 1.8 | `takeover` |

**The roofline.** Saves fall due at 100 a second on that campus, and each takes about 3 ms of the controller, beside 10% for beats. So a wait of T seconds takes T / 2 more to work off, and the first in line need not wait for that.
With nothing to rebuild, T is 0.5 to elect, 0.6 for the last controller and 0.3 for the hellos' frames: about 2 s in all. Every second of rebuilding adds one and a half.

## What we had not seen

**A takeover made most jobs capture at once.** A new controller knows neither the hazard nor any job's delta, so its plans were shorter than its predecessor's: 52 s in place of 120. Every job whose save was older than that fell due.
A campus that moved between two healthy emulated controllers made 4,113 captures in ten seconds, in place of 1,000. On a tenth of the pool, `takeover` counted 683 in place of about 100. A job with drafts was always due at once.

**A slow controller fills the links.** A grant is held until the report of its arrival is read. So while turns of 0.1 s went to jobs that waited for nothing, saves queued for links that carried little.

## Each change

`takeover`, with the deputy appointed 2 s after the fault. Captures of the first 15 s are followed. Each row adds to the one before.

| Change | Captures | Median, s | Worst, s | Over 5 s |
|---|--:|--:|--:|--:|
| None | 1,947 | 1.12 | 9.2 | 260 |
| A runner reports when its next capture is due, and a new controller does not bring that forward | 1,501 | 1.41 | 8.6 | 230 |
| A hello lists the versions that a holder knows, and it is not told those again. That is 22,400 messages. | 1,499 | 1.18 | 7.7 | 162 |
| Jobs that are saved and have their order are looked at 16 a turn, and not 200 | 1,512 | 0.69 | 6.7 | 112 |
| News of every job is sifted once a turn. And a queued capture of a job with no plan yet is no longer stale at once, which had cost 280 writes to the ledger. | 1,512 | 0.71 | 6.1 | 66 |
| No collection of garbage for 8 s, in the new leader too. It had taken 0.63 s of the deputy's first 4. **The load had also fallen, from 82 to 30.** | 1,512 | 0.20 | 4.2 | 0 |

The first row flatters the old controller, which had reached only 3,252 of its jobs in that time. The rest of its rush came later.

**Followers keep a copy of the ledger,** by a watch on their own member of etcd. A new leader uses it only once it shows that leader's first write. The checksum and a second member's word then check it as they would a reading, so rules 9 and 15 rest on what they did.
If it is not there within 0.5 s, the ledger is read. A follower now holds etcd's records in memory too.

| `leader --jobs 32000 takeover`, side by side | The leader is killed, to a save, three times |
|---|---|
| Reading | 4.8, 14.7, 13.6 s |
| The copy | 2.9, 6.5, 6.1 s |
| The copy, again, beside tests | 9.7, 3.7, 3.5 s |

That benchmark has all the jobs on one campus. In a third run, on cores that were shared three ways, its imitated controller took over 2 s for each `Assign`, and was dropped nine times in a row.

**A large campus's hosts dial their lost controller about a third as often** while they wait for the deputy's call. That was found as the imitators' 2.3 cores, and was not timed alone.

## What was missed

**The 5 s were missed.** The leader's steps came to about 3 s on these cores, where the rows above assume 2. With `--outage 3`, side by side on three fresh seeds:

| | Median, s | Worst, s | Over 5 s |
|---|--:|--:|--:|
| Before | 1.27, 1.27, 1.37 | 9.4, 8.6, 9.9 | 328, 261, 395 |
| Now | 0.81, 0.76, 0.87 | **7.2, 6.7, 7.1** | 170, 145, 136 |

With 12 emulated jobs (`emulated --hosts 24 --interval 2 --queued 0 machine`) the slowest save took 0.9 s. That kills processes, which is noticed sooner than a loss of power.
The whole benchmark has not been run again, as it needs 32 cores. [With 20,000 real jobs](where-the-time-goes.md#the-failover), clients' handshakes and repeated specs took more than any step above.

| Not built then | It would spare |
|---|---|
| The leader sends a deputy the campus's records as they change, and hosts greet it as soon as they miss their controller | The `Assign` and the hellos, 2 s, which would pass during the election |
| A follower keeps its copy's checksum up, and its cold files merged | 0.4 s |
| A follower keeps a whole core. Each part would have to follow writes that it did not make. | 0.9 s, which is spread evenly: 30 µs a job |
| An inherited draft waits for its predecessor's time too. A new controller still saves every draft that it finds. | A rush that no benchmark has yet |

## The second round: do it during the wait, and oldest first

In [the third large run](where-the-time-goes.md#the-third-table-at-590967f5) the term was taken at 1.7 s, the leader led at 3.1, the deputy had its hosts at 6.7 to 8.5, and saves took up to 12.6.

`drills.bench.emulated power` pauses the leader and the biggest controller. With 1,100 hosts and 7,600 jobs it gave 4.96 s, as this machine's cores are about three times quicker than that run's.
`drills.bench.takeover --hosts 3143 --jobs-a-host 7 --interval 100 --outage 2.3 --slowdown 3` gave 11.9, so changes to the deputy were chosen on that. Each row adds to the one before, and is one run at a load of 35 to 50.

| The deputy | Worst, s | Over 5 s, of 1,288 |
|---|--:|--:|
| As it was | 11.9 | 440 |
| Hosts tell it of each capture, and it summons those jobs' runners and holders first | 12.5 | 542 |
| It has 64 hosts summoned at a time, and not 200, whose hellos had made every turn long | 10.3 | 308 |
| A job with a capture in hand has no slack. It had waited behind jobs with shorter intervals. | 7.0 | 241 |
| [A frame](cost-of-a-message.md) is charged 30 µs, and not 50 | 6.4 | 118 |
| The oldest capture goes first, through all its steps | 5.2 | 37 |
| 32 hosts at a time | 5.0 | 1 |
| The holders are hurried for a capture that is made during the takeover, too | 4.9 | 0 |

The order of the summonses gained nothing until the agenda kept to it. The last hello now comes at 8 s, and not at 5.6.

| The leader, and the other controllers | Its own sign |
|---|---|
| A follower verifies the records and builds its core once the leader has been silent for 0.5 s. The term uses both only if it reads the same bytes. | From the term to leading, at 7,600 jobs: 0.19 s, then 0.08 to 0.12. At 19,500 it is 0.25 to 0.29. |
| Controllers beat to every broker. The deputy is appointed as soon as it calls, if its controller has been silent for the usual 2 s. | It spares 0.5 s, and the 2 s that the leader's lag over the other `Assign`s added. No timeout is shorter. |
| A controller's hello takes its saves from what the saves file has worked out | It had taken 0.09 s for 7,000 jobs |
| A deputy has at least a quarter of the campus's uplink, if any controller does | Not timed. The biggest campus's deputy now has 375 hosts of its own, and not 60. |

With all 3,000 imitated hosts, 19,500 jobs and every server on five cores, the worst saves were 4.0, **8.1 and 8.1 s** in three runs. In the last two a few dozen captures waited behind every other job, all of which are looked at when the grace period ends. Captures now stay ahead for 30 s more. A fourth run then gave 3.6 s.

**On real machines the 5 s were still missed,** at 5399bbf5. The leader died at about 0.4 s, and controllers had its heir's roster at 4.4. Each campus's first save came at 4.8 to 6.9 s (3.9 to 9.1 before), and the deputy had its hosts at 5.9 to 10.4.
So the heir led later than before. The stacks show the head start listing and merging the ledger on the loop that watches for the vacancy, nine needless head starts in 13 minutes, and a fifth of the heir's time in clients' handshakes.
All of that work is now on a thread, silence is counted in the follower's own polls, and clients trickle in from the head start on. With a third of a core, a follower then took the term at 1.6 and 1.7 s, and led at 2.7 and 3.1. So on slow cores the head start is not finished in time, and spares half a second at best. That has not run on real machines.

**A deputy that follows its campus was not built.** It would spare the `Assign` and the hellos, 2.1 s at a slowdown of 3, and would double every report and all news for as long as the pool runs. The oldest captures need only a fifth of the hellos.

**Wrong guesses.** That a submission's 5.8 s after a leader's loss of power was the pool's. The drill's client was told to repeat its request, went round to the dead broker, and waited 3 s there. It now asks the same broker, as the product's does, and takes 2.4 s.

**Costs.** A frame to the deputy for each capture. A connection from each controller to each broker. A late leader costs each follower up to a twentieth of a core, and a core's memory for some seconds.
A write that etcd commits only after its own election wastes the head start.

## The simulator

Two hours of `small-week`, not compiled, were profiled for a gain that both would share. There was none that is large, and nothing was changed for it.

| Part | Share |
|---|--:|
| Reconciling jobs | 46% |
| Of that: a running job's step; its copies; tidying its transfers | 18; 14; 8 |
| The hosts' cores, of which working out their room is a quarter | 11% |
| The broker | 8% |
| The controller's chores; granting links | 5; 5% |

Heartbeats do not show. The next thing to try is reconciling a job less often, which would change the results.
