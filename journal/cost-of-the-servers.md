# The cost of the servers

**Problem.** The servers should hold 32,000 jobs with output at every save, 40 ends a second and 1,000 followers, with no process above 70% of a core, and every job should save within 5 s of
a machine's death. Without output they should hold 64,000 on 8,000 hosts. [Only the first rush](leader-at-scale.md#32000-jobs-with-output-not-shown) had been measured.

All figures are emulated, unless they are of the simulator. "Quiet" is a 32-core EPYC VM that ran two benchmarks side by side. "Busy" is 3 or 11 cores of a machine at a load of 25 to 100, where the same work varies by a half.
[The manual](figures-before-0.5.0.md#job-turnover) has the result. **The 70% is met in one run of three, and the failover is missed.** [64,000 jobs hold](#64000-jobs-in-steady-state).

## The first steady state
One quiet run of bf4ae8b4, 200 s after the jobs were submitted, beside a run of 64,000:

| Share of a core | Main | Vault | etcd |
|---|--:|--:|--:|
| The leader | **83%** | 69% | 43% |
| The followers | 33, 6% | **79**, 54% | 26, 22% |
| The controllers, biggest first | 58, 41, 39, 34, 22, 11% | | |

The leader and the biggest controller were then killed. The users had not finished a minute later, when the run's time ended, and it left no figures.

**The benchmarks had three faults.** Jobs that start together saved in waves, so one window of 15 s saw no save at all. An imitated host now cuts each job's first long interval short, at random.
A job whose first capture was replaced by its second never counted as warm. And a failover was timed only to the first save of any job. `--failover` and the trials of `emulated` now follow every capture to its save.

## The profile, and a wrong one
Earlier profiles said that the leader's time was mostly in writes to sockets. That was the sampler's doing: on a busy machine a process is put aside as it wakes another, and is sampled there.
`perf` gave the kernel 14% of the leader, 10 to 14% of a controller and 27% of a vault. These are by a timer of CPU time, inside each process, busy, at the full rates with 8,000 jobs:

| Process | Share of its time |
|---|---|
| The leader, 76% of a core | API handlers 23%, of which making a status is 7. The rest of HTTP and TLS about 35. Controllers' messages 12. Commits 10. Signs of life 4. Vaults' questions 4. Collecting garbage 3 |
| Its vault, 71% | Disk threads 37%. Reading output 7. TLS 11. Serving inputs 5. The loop and its system calls 11 |
| A controller of 5,600 jobs, 47% | Reconciling 37%, with no function above 2. Writing to sockets 18, and reading about 20. The saves file 4 |

**The floor.** The leader serves about 600 requests a second, and aiohttp with TLS takes some 0.4 ms of each: 24% of a core. With 350 changes at 0.15 ms, 280 statuses at 0.2 ms and 33 commits at 2 ms, that is 42%.
A vault's is [about 25%](vault-batches.md#the-roofline). The biggest controller of 8,000 hosts reads 2,800 beats and 900 reports a second and writes 2,000 frames, at 40 to 90 µs each: 25 to 50%, before it decides anything.

## Each change
Few could be timed alone, since most are smaller than a busy machine's noise. Where a gain is a share of a profile, it is what that work took before and after.

| Change | Gain |
|---|---|
| The link scheduler keeps each link's sums and order, and a CPU class remembers what it lacks of another | The simulator, 45 minutes of a campus of 500 hosts: 45.7 s to 34.5, one pair. Every order was the same, byte for byte |
| A spec's features and mounts, and ways between hosts, make fewer objects | About 5% of that profile before. Not timed alone |
| The saves file is appended to, and each job is encoded only when it changes | 4.2% of a controller to 1.6. At 22,400 jobs it would have been rewritten whole every 2 s, at about 11 MB |
| A controller above a quarter of a core sleeps until 25 ms after its last turn began, so that messages gather | Switched on and off in one run, with naps of 15 ms: 48 to 43%, and 54 to 35, and back to 40. Each step of a save is up to 25 ms later |
| A read of output takes the job's record, and makes no status | 6.5% of the leader to 4.1 |
| Signs of life are given together, four times a second | 4.3% to 2.6 |
| Commits for controllers are held to one in 30 ms, from 15 | None seen in the profile, where callers' commits may have filled the gap. Kept for etcd and the controllers' reads, unmeasured |
| The search for cold records rests 1 s for each 2,000 live ones | By arithmetic, 4% of a core to under 1 at 32,000 jobs |
| A vault's log lasts up to 5 minutes, is emptied evenly, and a folder is synced once for each pack | Emptying costs 0.3 to 0.55 ms a pack, alone. At 32,000 jobs it goes from about 220 packs a second to 133, and from two syncs each to one. A start replays more |
| Inputs go in pieces of 20 ms within a campus | Not timed |

| Tried, or not built | Why not |
|---|---|
| The same naps in the leader and the vaults | 71 to 67%, and 67 to 59, at 15 ms. But a lone client in a loop would wait at each call |
| A job remembers the last offer that suited it | Under 2% of the profile, and lost in the noise |
| Looking for cycles, since a collection stops the leader for 0.2 s | A census found none in any server. The pause is the walk over live objects |
| One `syncfs` to empty a vault's log | It would write thousands of files at once, on the disk where etcd syncs |
| Followers hold the waits for output, and pass reads on in batches | Waiting is only 3% of the leader. Batches would spare it HTTP, but clients move to the leader, and those of 0.4.0 always will. It is the next step, with clients that stay |
| Looking for shorter queues only when a link eases | It changes decisions, and is 2 to 3% of the simulator |

What is left of the simulator is flat, but for one thing: a transfer is served 23 times and changes its rate 9 times, and each change is an order to a host.

## A failover
The first that was followed, busy, had 12,000 jobs at the full rates. The leader was back after 2.1 s, the dead controller's hosts were summoned at 3.2 s, and their saves flowed at 7 s. The worst took 10.6 s.

- **News of every job is not urgent.** An `Assign`, or a host's hello, marks all its jobs, and those with a capture in hand waited among them. The backlog now takes any job for which nothing waits.
- **Hosts said hello twice:** 320 of 525. A summons used up the idle connection, so the host thought that it had no deputy, and dialled every controller until its welcome came. Each was a handshake and all its holdings again.
- **Each holding in a hello was answered at once.** It now is when its job is next looked at.
- **A turn that works off the backlog ends after 200 jobs,** as every step of a save waits for it.
- **A follower of output that is refused comes back within 0.5 s, on a new connection.** A thousand would keep the next leader in handshakes while it reads the ledger. Such a request is now held for up to 1.5 s. This was found by reading, and not timed alone.

One busy run of 5,000 jobs on three cores, before the last four, stalled even before its fault: uploads took 13 s at the median, and no save came for 25 s after. It kept no logs, and the same command did not do so again.

A hello is about a fifth of a deputy's work in its first seconds, so the backlog now waits while hosts are summoned. None of these was timed alone.

## What is missed
The last runs were of 46b7c6ce and e6ae0a1, side by side and not in turn, for want of time. So the old version's full controllers shared the machine with the new.

- **70%.** The leader took 63, 71 and 68%, and the busiest vault 72, 75 and 66. In the run with 71 and 75, the leader was also the broker that users dial first.
  The floors are 42 and 25%. Readers are the difference, and the next step is followers that serve them.
- **The failover.** On the dead controller's campus, 1,110 of 1,146, 651 of 1,183 and 877 of 1,290 captures were saved after more than 5 s. Elsewhere 7 to 13% were.
  The runs kept no logs, so why the first took 22 s at the median is not known. At half the size, busy, the steps were 0.3 s to notice, 1.6 s to read the ledger, 0.8 s to wait for the last controller,
  0.6 s to take over and 2 s for hellos. Most of those grow with the pool, so this design's floor is about 5 s. To do better, followers must keep the core warm, and deputies the campus's records.
  Uploads also took up to 8.7 s, as two vaults did the work of three beside their new hosts' handshakes.
- **64,000.** There were two runs, and both were cut off at 335 s, before the steady window and the final check. All jobs started in 196 and 123 s, and 63,993 and 64,000 had saved by 325 s.
  0.4.0 never started them all, and had saved 43,407 and 39,169. Twice the 40% of 32,000 jobs would put the biggest controller near 80%.
- The first run's users probably never finished because an imitator had crashed. A later one did, when a new leader refused it a job's inputs. It now asks again.

## 64,000 jobs in steady state
`python -m drills.bench.emulated --hosts 8000 --slots 16 --interval 120 --queued 0 --imitators 10 steady`, quiet. bb86206a and e6ae0a1 ran side by side on 16 cores each, and swapped halves each time.

| Run | All started, s | Saves a second | The two busiest controllers, % of a core | The leader; its etcd | Saves checked |
|---|--:|--:|--:|--:|--:|
| 1 | 114 | 682 | 53, 53 | 27; 44 | 271,752 |
| 2 | 121 | 641 | 49, 44 | 22; 31 | 286,647 |
| 3 | 120 | 653 | 46, 45 | 22; 14 | 286,698 |

No job started twice, no controller lost the leader, and no server's process that was sampled passed 540 MiB. 0.4.0 had not started every job after 300 s, in any run. Our guess of 80% was wrong.
The 8,000 hosts said 12,278 to 14,140 hellos, so many connected twice. We did not trace when.

## A failover, second by second
One more quiet run of 32,000 jobs, of bb86206a on 20 cores. The leader had taken 74% and its vault 76. On the dead controller's campus a save waited 5.3 s at the median and 12.4 at worst, and elsewhere 1.1 and 8.3.

| Seconds after the kill | What happened | Who was full |
|---|---|---|
| 0.3 | Controllers had lost the leader | |
| 0.7 to 3.6 | The next one read the ledger | It, at 75 to 100% |
| 3.8 to 4.3 | Controllers connected, and output flowed again | |
| 5 to 10 | The campus's 1,400 hosts said hello | The smallest campus's controller, at 99% from 6 to 14 s. The leader stayed at about 95% until 12 s |
| 11 | Its saves began, 603 in that second | |

**The median flatters it.** It counts captures of the 15 s after the kill, and that campus saved nothing for ten. The two long steps each rebuild records on one core, one after the other: 3 s in the leader, and 7 from there to the deputy's first save.
With both kept warm, what is left is 0.7 s to elect, 0.7 to connect, and a fifth of the deputy's 7 for hellos: about 3 s. No small change gets there.

## The backlog, read again
The fault simulation never cuts a turn short, so [the backlog](bugs/2620-a-crowd-of-first-saves-stalls.md) had met no fault. With each turn cut after 1 to 12 steps, at random, and a rest of 0.1 s whenever it was behind,
60 seeds passed as it was, and 220 since. Reading found two gaps, both closed: a first save for which its runner waits could be put off, and a job that was put off did not note that its runner had been heard.
A campus that is behind still sends almost no `Load`, so the vaults go by an old figure for its uplink.
