# The cost of the leader

**Problem.** With 20,000 real jobs on 3,000 hosts, the leader was [80 to 90% busy](where-the-time-goes.md) during the reboot, and 70 to 95% while the jobs ended. Every host's line went to every campus at each change, with its whole offer.
The aim was a few times less for each start, save, reboot and end. **That is met for what the leader sends, and missed for its CPU:** the core takes 1.3 to 1.8 times less, and its shell the same.

## Two benchmarks
All figures are from four cores of a machine at a load of 25 to 49.

- **Real.** `python -m drills.bench.rush` has three real brokers with etcd, six real controllers and imitated hosts. Its profiles are by a timer of CPU time, since a sampler from outside [blames the sockets](cost-of-the-servers.md#the-profile-and-a-wrong-one): py-spy gave their writes two fifths, and the timer under a tenth.
- **Replayed.** `drills.bench.busy_controller` played the fleet of `twenty-thousand` with 20,000 jobs of five minutes, and a reboot of every host. All that the controllers sent the leader was recorded, and played to each version's core with the same dispatches. That includes decoding, encoding and the ledger's checksum, and no sockets.

## Where the time goes

| Real, 2,000 jobs: CPU ms a job, three runs each in turn | 648cc595 | 53a1fc30 |
|---|---|---|
| Starts | 1.13, 1.27, 1.09 | 1.15, 1.22, 1.18 |
| First saves | 1.48, 1.50, 1.48 | 1.54, 1.63, 1.52 |
| Ends, with a result of 200 kB | 1.51, 1.25, 1.36 | 1.42, 1.39, 1.20 |
| Reading back the status, history, output and result | 4.58, 4.67, 4.32 | 4.81, 4.17, 4.44 |

**At this size nothing changed.** The first three rows are mostly what the leader spends each second, whatever the jobs do: 6% of a core when idle, and about 14% once commits follow each other and someone reads. Its profile is flat, with the core at a third.

**Reading a job back costs more than its start, its save and its end together.** A status takes 0.28 ms, a quarter of it in the core, and the rest in HTTP, TLS and the confirmation of the term. So 20,000 jobs that are read as they end take 90 s of this machine's leader, which fits how busy the real one was.

## Each change

| Replayed: CPU s; MB sent; thousands of lines sent | Starts, the first minute | The reboot | Ends |
|---|---|---|---|
| 648cc595, three runs | 3.9 to 5.0; 244; 248 | 12.4 to 13.2; 433; 269 | 10.7 to 12.3; 452; 430 |
| Lines without their offers, only when they have changed, and smaller changes once a second. No answer to a host that has cleared up. One run. | 2.8; 75; 113 | 10.5; 264; 201 | 9.0; 201; 369 |
| A freed slot is urgent only if it is the host's first, or a restore waits. A running job's change skips the queue's indexes, and is encoded once for the ledger. One run. | 2.6; 75; 113 | 9.2; 242; 139 | 8.4; 165; 280 |
| Smaller changes every 5 s, three runs | 2.4 to 2.6; 67; 91 | 9.0 to 9.9; 227; 94 | 7.8 to 8.4; 129; 171 |

The recording has the old controllers' messages, so it leaves out that they now send no offer twice, and that their notes are not all written. With the new controllers too, the simulated leader was busy for 63 s in place of 86, and sent 124 MB in the reboot.

| Wrong guess | What we found |
|---|---|
| Once a second is rare enough | A host of eight slots changes less often than that, even while all its jobs end. So little was merged until the round took 5 s. |
| A line should be encoded once for all campuses | Without its offer it takes a microsecond or two, under 3% of the core in all. It was not worth handing the shell raw bytes. |
| The unpacking of ended jobs needs a cache | The reports that led to it came from hosts that had just deleted their copies. A cache of eight serves a request's own look-ups. |
| A host that has nothing of an ended job needs no answer | An empty report is also how a host asks whether a job's cached inputs and remains can go. Unanswered, a removed job's files stayed on hosts, as `test_removed_inputs.py` and three other tests showed. Every such report is answered again, so the rows above understate the cost of ends by that answer. |

**The price.** Another campus may see a host's room up to 5 s late, though never at twice what it is. A host's line goes before any of its reports, or a booked slot would seem free again. Controllers of 0.6.0 still get the offer in every line.

## Dispatch
While an emptier campus was still placing its last 100 jobs, the others got none, however much room they had, and for ever if it had stalled.

Simulated, with 20,000 jobs in a minute and `--slowdown 3`. Each figure is one run's 50, 90 and 99% of the seconds from a submission to its start. The controllers became quicker between the columns.

| Rule | Slow controllers, seed 1 | Quicker ones, seed 2 |
|---|---|---|
| As it was | 5.5, 71, 79, and 2,328 had not started after 2 minutes | 2.9, 6.8, 12 |
| Others take jobs at once, until they are 85% full | 3.8, 36, 69, and 1,629 had not | 3.0, 8.0, 20 |
| Likewise, and a campus may have 300 unplaced jobs | 4.5, 44, 49 | 2.9, 7.4, 16 |
| Likewise, 1,000 | | 2.8, 19, 26 |

So both help only while the biggest controller cannot keep up. Otherwise they leave it all the last jobs, or have jobs wait on it that another could have started.
**The limit stays 100, and the others wait for 5 s.** Then they take jobs until they are 90% full, or until they are full if the slow campus has taken up none for as long.

**That rule's gain was not shown.** With seed 3 on later controllers it gave 2.5, 36 and 39 s against 2.5, 27 and 31, and at `--slowdown 6` 6.2, 38 and 51 against 5.3, 38 and 47.
Those runs' tails had another cause: copies between campuses, most likely replicas, were granted all of every uplink, and thousands of dispatched jobs waited for their inputs at the vault's least share, [which is mended](uplinks.md#a-vault-that-is-held-back). The rule is kept because a stalled campus can no longer stop all starts.

## What stands in the way

| Cost | Next |
|---|---|
| Requests: 0.3 to 0.5 ms each, of which the core is a quarter | Followers that parse requests and pass them on in batches, or one request that reads many ended jobs |
| The reboot: 0.4 ms a job in the core, with no function over a tenth | It has three notes, a claim, a save, and four messages that are passed between campuses. Fewer of those |
| A result of 200 kB takes 3 ms of a vault | Its loop's profile is flat, and a quarter is TLS. Not changed |
| A follower takes a third of what the leader does, and etcd a half to as much | Neither was near a core. Not changed |
