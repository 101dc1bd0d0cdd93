# The leader at three times the jobs

The aims: 400 saves and 40 ends a second with no process above 70% of a core, 1,000 followers of output, no growth of etcd, and 40,000 jobs on 20,000 hosts.
All figures are emulated. "Quiet" is a 32-core EPYC VM that ran only these benchmarks, side by side on separate cores: two rounds of 0.3.0 and 2f1968f in turn.
"Busy" is three cores of a machine at a load of 30 to 100, one run each.

## The roofline
`python -m drills.bench.leader` imitates a controller, so it needs few cores. From its profile and CPU times, roughly:

| Work | Costs | A second | Share of a core |
|---|---|--:|--:|
| A change to a job, in the leader | 0.1 to 0.15 ms | 480 | 6% |
| An HTTPS request there | 0.4 to 0.5 ms | 400 | 18% |
| A transaction: the leader; etcd's own leader | 0.6 ms; 2.5 ms | 160 | 10%; 40% |

So records are nearly free, and requests and transactions are not. The leader's profile is flat but for writes to sockets, which are a quarter of it.

## Fewer transactions
Controllers wait for nothing, so the leader wrote as fast as etcd answered. Commits that carry their changes are now held to one in 15 ms, beyond a burst of eight.
An idle pool and a lone caller never wait.

| Quiet, `leader load` | 0.3.0 | Paced |
|---|---|---|
| Writes to etcd a second | 154, 161 | 72, 72 |
| The busiest etcd; the leader | 56, 58%; 43, 42% | 38, 37%; 38, 40% |
| A change's answer: median (p99), ms | 15 (128), 14 (204) | 28 (40), 29 (39) |
| A status call, likewise | 16 (116), 15 (187) | 31 (81), 31 (41) |

With no callers (busy), pacing alone took the busiest etcd from 70% to 46%. The price is 15 ms on every call to a busy pool.

**Missed with users reading.** `drills.bench.traffic --jobs 4000` adds about ten requests and a handshake for each end, and 200 polls a second. There the leader
takes 78 to 94% (quiet). The cause is one process that serves all HTTP. Keeping short commands on the broker that they dialled spares it a handshake each, but
its gain was not measured alone. The next design, not built, is for followers to parse requests and pass them on in batches over one channel.

## Followers of output
We expected the vault's reads to be the cost. But a client asked again every 2 s, only to tell a paused broker from one with no news, and each poll waited for two commits.
When 1,000 began together, a follower broker also opened a connection to the leader for each.

- A wait may now last 30 s, while the leader writes `100 Continue` every 2 s. It is asked for in a header, so old and new mix.
- A wait confirms only its answer, and a save no longer wakes those who watch its array.
- Beyond 48 waits, a follower broker holds them for a second itself and then uses its shared connections.

These went in together, so their shares are not known.

| Quiet, `traffic --jobs 1100 --saves 50 --ends 1 --polls 40 --followers 1000`, one run each | 0.3.0 | Now |
|---|---|---|
| Beginning over 10 s: the leader; `status` at worst | 44%; 0.12 s | 30%; 0.13 s |
| Over 2 s (`--ramp 2`): the same, from 2 s later | 74%; 1.7 s | 34%; 0.11 s |
| A follower's first answer then: median, worst | 1.0, 7.7 s | 0.06, 1.1 s |

**A wrong first benchmark** polled for 20 s at a time, which no command does, and so hid the steady cost.

## Finished jobs
`leader month` finishes 90,000 jobs with lifelike records. etcd's memory had seemed to grow by 150 MiB for each 45,000. That was its log, which is bounded by a count and
in a rush holds huge writes. So the trial now follows each rush with small writes, as real days would. What is left is real: 180 bytes a job, copied at each rejoin and read at each takeover.

| Option | Verdict |
|---|---|
| Expire finished jobs | Loses what users stored |
| Read them on demand | The core does no I/O, and to the vault "absent" means "removed", so one missed case deletes output |
| **Cold files in the vault, below the ledger's interface** | Chosen. The core still sees every record, and one model test covers every crash point |

| Busy, after 30,000, 60,000 and 90,000 jobs | 0.3.0 | Cold files |
|---|---|---|
| etcd's records, MiB | 5.2, 10.4, 15.5 | 0.9, 0.7, 0.5 |
| The memory of the leader's etcd, MiB | 57, 59, 61 | 57, 65, 65 |
| The leader's memory, MiB | 52, 60, 68 | 66, 87, 86 |
| Leader killed, to an answer | 1.3 s | 1.0 s |

etcd keeps one pointer for each MiB. The leader still holds every job, and is about 20 MiB larger than before. And no broker can lead without the files, so each is written to all
brokers, and none is made until all can read them. Putting a whole file back at the first removal would need no `void/` marks, but removing one old array could then touch hundreds of files in one write.

## 40,000 jobs on 20,000 hosts: missed
`emulated --hosts 20000 --slots 4 --interval 120` (quiet, one run) started and saved every job, and made 309 of about 365 saves a second. But the five controllers whose
figures we kept were at 91 to 100%, even that of a campus of 400 hosts, and the leader at 97%. A status call took 8 ms (p99 157), and submit to running 0.95 s. The run's time ended in `silence`, whose
own search of the logs was quadratic, so no fault was timed.

That run kept no logs. With 4,000 hosts and 8,000 jobs (busy) the biggest controller takes 26% and the smallest 3%. The biggest campus alone (`--campuses 1`, 7,000 hosts and
14,000 jobs, busy, at a load of 70 to 150) showed two faults, which may be the cause:

- The controller placed every new job in one turn, searching all 125 labs for each, and was silent for minutes.
- Once it misses 2 s of beats the leader drops it. Its return brings the whole directory and every job again, which costs it more beats. That happened 17 times in 2.5 minutes. See [bounded turns](#bounded-turns).

| Tried | Result |
|---|---|
| A controller's events gather for 10 ms, beyond a burst (busy) | 4.1 to 3.7 ms a save, with later answers. Not kept: two thirds of its time is sockets, one write for each host |
| The controller puts off new jobs beyond 50 a turn, and tries 12 labs | Still silent: our test for "new" was wrong, and jobs that are put off would count as free slots. Not kept |
| The leader sends a campus at most 100 jobs that it has not yet seen | Kept. 8,400 jobs started within a minute, from none in 100 s. It then stalled at 8,800, in the second fault |
| A new leader reads etcd's large tables side by side, and hosts' records are in cold files | Kept. 40,000 running jobs load in 3.3 s (busy); the comparison with one reader did not finish |

The floor is one process for a campus, at about 3 ms a save beside its hosts' beats. What is not built: resuming a controller's link without sending everything, and splitting a campus by lab.

## Bounded turns
We had blamed the reading of the leader's records. A profile of the collapse put half the time elsewhere: an `Assign` marks every job, and the campus then reconciled them all and
granted their links without once returning to the loop. So a campus's turn now ends after 0.1 s, and what is left goes first in the next. Until it has caught up it sends no `Load`,
so jobs that were put off never count as free slots, and an overloaded campus takes no new ones.

`emulated --hosts 20000 --slots 4 --interval 120 --campuses 1 --queued 0`, on four cores of a machine at a load of 17 to 30, one run each. Times are from the first start.

| 7,000 hosts | Whole turns | 0.1 s (kept) | 0.3 s |
|---|---|---|---|
| Links to the leader lost | 21 in 182 s (24 in an earlier run) | 0 in 184 s | 0 in 117 s |
| Jobs started, of 14,000 | 8,801 | 7,801 | 8,001 |
| How saves came | In bursts, after a minute or more with none | Steadily | Steadily |
| Jobs saved after 110 to 117 s | 3,625 | 1,627 | 2,405 |
| Saves after 3 minutes | 9,836 | 4,464 | Not run |

**So the link holds, but this size is still missed, and in overload fewer saves are made.** Only a quarter of the controller's time now goes to decisions, and most of the rest to its
hosts' sockets, which a silent controller simply neglected. We kept the short turn for its slack against the 2 s limit. The next step is cheaper beats, or a campus split by lab.

At 1,400 hosts and 2,100 jobs (`--hosts 4000 --slots 3 --campuses 2 --queued 0 controller outage`) no link was lost either way, and no job was interrupted:

| Until saves flow again | Whole turns | 0.1 s |
|---|---|---|
| The controller is killed | 2.1 s | 2.2 s |
| All servers are paused for 40 s | 3.9 s | 2.5 s |

## 32,000 jobs with output: not shown
The aim: 32,000 jobs on 4,000 hosts, each saving with output every 2 minutes, beside 40 ends a second and 1,000 followers, with no process above 70% of a core.
`python -m drills.bench.traffic --jobs 32000 --slots 10 --saves 267 --followers 1000` plays it. One quiet run of 5c17e608 was measured for 15 s, about 90 s after all jobs were submitted together.
At 81 s, 26,915 had started and 19,791 had saved. **So these are figures of the rush, at 421 saves, 37 ends and 200 polls a second. The steady state has not been measured.**

| Share of a core | Main | Vault | etcd |
|---|--:|--:|--:|
| The leader | **84%** | **75%** | 21% |
| The followers | 27, 6% | 64, 57% | 22, 53% |
| The controllers, biggest first | **100, 99, 100**, 32, 20, 10% | | |

No link was lost, no job restarted, and all 600 ends were read back correctly. `status` took 35 ms (p99 209). Some followers had no answer, and their jobs may not have saved yet.
A longer run, after the changes below, was cut off by a time limit and left no figures.

### The profile
By `py-spy --gil`, busy, so time outside the interpreter's lock is left out. "An eighth" is that row with every rate divided by eight, though it made 93 saves a second and not 33:
a job's second save comes 20 s after its first, and that wave fell in the window. The benchmark now waits it out. "The rush" is the biggest campus alone, with one broker and
no output: 1,400 hosts of ten slots get 11,200 jobs at once.

| Process | Its samples |
|---|---|
| The leader, an eighth (30% of a core) | Writing HTTP 16%, and websockets 9%. Calls to etcd 7%. Calls into the core 8%, of which changes to jobs are 2%. Vaults' questions 4%. Looking for cold records 3% |
| Its vault (22%) | Emptying the write log 11%, storing 10%, reading output 7%, checking for damage 5% |
| The biggest controller (17%) | Reconciling 26%, writing to sockets 12%, the saves file 11%, granting links 4% |
| A controller in the rush, in its first minute (99%) | Choosing holders 37%, of which `disk_for` is up to 16%. Sorting the jobs that wait, 2 to 5% |
| In its second | Granting links 20%, and looking every 3 s for holders with shorter queues 9% |

**What we had expected was not there.** We meant to replace each save's question to the leader by a signed grant, but questions already travel in batches, and are 4% of its samples.
`Assign` is sent only when a link is lost, and none was. What failed first was the controller's order of work ([2620](bugs/2620-a-crowd-of-first-saves-stalls.md)).

**The roofline,** as an estimate. A full controller makes about 130 first saves a second, or 200 of a mix in which over a third are first saves: 7.7 and 4.7 ms each, with beats.
The biggest campus has 93 saves and 14 new jobs a second, and a new job saves twice. That is at most 44 + 17 = 61% of a core, before starts and ends. So there is little to spare.

### Each change alone
**A backlog.** Once a turn has run out of time, the campus puts off first saves that have not begun, and the timers of jobs that run undisturbed. It takes them up in order when it has
nothing else to do, and at least four a turn. Restores, ends, and news of saves and moves under way are never put off, but the timeout of a stalled copy may come late. A controller that keeps up decides as before.

| The rush, busy, three runs each, alternately | Every job in turn | A backlog |
|---|---|---|
| Jobs saved after 40 s | 250, 363, 402 | 2,622, 2,734, 3,050 |
| Saves a second, in the last 10 s of those | 10, 10, 10 | 130, 150, 189 |
| After 2 minutes, one run: started; saved | 8,183; 1,201 | 9,400; 8,487 |

It has a price, since a job that is looked at sooner has gathered less news. In the test's pool of 60 jobs, where every look costs the same, first saves
come from 9 s in place of 15, but the last at 39 s in place of 24. And a campus that is behind still takes few new jobs: 1,800 had not started after 2 minutes.

**Encoding the saves file once.** It was turned into lists, and then encoded twice. With 3,653 jobs (1.9 MB) a write's encoding took 20 to 25 ms, and now takes 5.0 to 5.4, for the same bytes.
Appending would save the rest, and the disk's writes, but needs a new format.

The steady state, a failover in it, and what was done about them are in [the cost of the servers](cost-of-the-servers.md).
