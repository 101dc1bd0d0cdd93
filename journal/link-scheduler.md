# One link scheduler

## The problem

0.3.0 had a queue for each link, four cases in which one transfer could take from another, and rules of their own for results,
software and other campuses. A rate between campuses was fixed when it was granted. On 200 real agents first saves took up to 157 s, one was
committed 131 s stale, and repairs waited behind ordinary saves. A dead controller's bookings stalled another campus for 14 s, and a
broker that rejoined took an uplink to 171% of its budget.

## The design

Transfers are sorted into bands by their size over their weight. Each takes all that it can use from those behind it, but every band keeps a tenth of the link.
One whose bytes should have arrived, while its holder reads the copy back, goes last. Whatever a user waits for weighs as a restore. A replica, and the last save before a move or a stop, weigh as a first save.
Drafts and output weigh as saves.

That is Smith's rule (weight over size), in bands so that equals do not
pre-empt each other, with a guaranteed rate for each band as in HTB.

| Option | Verdict |
|---|---|
| Strict classes, oldest first in each | A delta of 300 KB waits behind whole copies. It finishes a crowd's first saves a little sooner, and ages everything else: see "one band a class" below. |
| A virtual finishing time for each link, as in fair queueing | Two links may then rank two transfers differently, and each pre-empt the other. Not built. |
| Between campuses, queue at both ends | Each can hold what the other waits for. So the far end refuses what it cannot start, and the transfer comes back older. |
| The vaults' copies as transfers that controllers book | [Rejected before](uplinks.md#options). They stay the last class, with their own floor. |
| A proxy between the ledger's members, to pace a catch-up | Snapshots are pushed and log entries pulled, so it takes two proxies and a restart of etcd. **Stopping the learner with SIGSTOP** whenever it has read too much takes 60 lines, and it has no vote to miss. |

## What each rule gains by itself

Simulated, the mean of six seeds, in seconds. *Start* is 40 jobs of 10 to 30 MB that start together in four labs of 100 Mbit/s. *Loss* is 26 jobs
in five labs of 120 Mbit/s, one of which goes off. Pairs are the median job and the worst. Under a tenth is noise.

| Without | *Start*: first save | Greatest age | Oldest commit | *Loss*: two labs again | Switch |
|---|--:|--:|--:|--:|---|
| Nothing | 44; 97 | 26; 71 | 38 | 15; 25 | |
| Relaying while receiving | 49; 101 | 34; 76 | 50 | 15; 23 | `relays` |
| Weights for first saves and repairs | 46; 106 | 26; 72 | 39 | 18; **36** | `first_save_weight`, `repair_weight` |
| Capturing a queued save afresh | **62**; 93 | **68**; 95 | **93** | 16; 24 | `recapture_share` |
| Counting a stalled save as queued | 45; 95 | 32; 68 | 48 | 15; 23 | `discardable_share` |
| Another holder behind a shorter queue | 45; **108** | 27; 75 | 36 | 15; 27 | `rebinds_holders` |
| Most of the floor (2%) | 42; 93 | 29; **86** | 55 | 13; 23 | `floor_share` |
| Bands: one band a class | 43; 90 | **43**; 64 | 45 | 14; 23 | `band_ratio` |
| A young job's draft | 43; 101 | 25; 71 | 39 | 14; 23 | `drafts_young_jobs` |

A young job's draft pays only when its host is lost, which `test_site_links.py` shows and these figures do not.

One campus of the reference pool, simulated alone, with three labs of 100 going off after 50 minutes. One run each: seconds until two labs again, median; p95.

| Campus, seed | As it is | Repairs weigh 8 | Repairs weigh 1 |
|---|--:|--:|--:|
| 1,400 hosts, 2 | 171; 303 | | 176; 341 |
| 750 hosts, 1 | 181; 386 | 173; 341 | 176; 340 |
| 750 hosts, 2 | 199; 354 | 192; 326 | 173; 315 |

**That misses 5 minutes,** and the weight makes no difference that these runs can show: the smaller campus needs over 200 s of all its remaining links for one copy of each.
Nor does fetching from two holders (`fetches_from_two`): one holder fills a host's link, and the p99 until running again was 114 s without it and 113 s with it.
It pays where an owner limits a holder's network, which `test_site_links.py` shows.

## Real drills

Each on a machine of eight cores of its own, with links capped in network namespaces: 0.3.0 and then 0.4, for each of seeds 4101 to 4103.
Every answer was right. No rule was chosen on these fleets or jobs, though `peak-servers` showed the wait for the last controller.
`python -m drills.peak` prints the figures. Pairs are the median job and the worst, in seconds.

| Drill | Measure | 0.3.0 | 0.4 | Floor |
|---|---|---|---|---|
| `peak-first-saves` | First save | 47; 100, 43; 82, 43; 79 | 33; 91, 37; 85, 34; 86 | 14; 52 |
| | Greatest age | 47; 97, 43; 80, 44; 77 | 30; 81, 28; 82, 22; 85 | |
| `peak-repair` | Two labs again | 20; 37, 25; 35, 19; 33 | 16; 30, 15; 29, 17; 25 | 8 for the last, after 3 to notice |
| | Greatest age | 46; 90, 44; 81, 46; 74 | 42; 96, 40; 84, 42; 100 | |
| `peak-servers` | The slowest small job's next save, after any of three deaths | 4.6, 15.6, 6.4 | 4.4, 4.1, 4.0 | About 3, to notice |
| | The same, after a pause of 40 s | 1.9, 1.4, 2.5 | 1.3, 1.1, 1.5 | 1, its interval |
| `uplinks-faults` | The busiest 10 s of an uplink, of its budget | 115%, 180%, 101% | 95%, 87%, 99.7% | |
| | Lost time | 43%, 42%, 50% | 48%, 54%, 49% | |

**First saves and ages miss their target** of half of 0.3.0's, or a quarter over the floor. The median gains a fifth and two fifths, and the worst job
nothing. The floor has every lab's link at its whole budget, with no deltas and the smallest copy first. In the simulator the links are nearly full until that time,
and then a few large copies are left behind one lab's link, at a host's rate. A save whose first hop has gone, and whose second waits, is still committed stale.

The large jobs of `peak-servers` share one uplink that needs 7 s for a round of their deltas. In the one run that was looked at, they took up to 15 s to their next save.
`promises-machines`, which used to fail, passed its one run, with a slowest save of 4.9 s on a busy machine.
`uplinks-faults` is all waiting for links, and 0.3.0 overspent them; we did not find out whether that is the whole of its lead.

## A crowd's first saves, again

`python -m experiments.crowds drills/scenarios/peak-first-saves.toml` simulates that drill, and agreed with the real runs above to within a fifth. It showed lab links 90% full for a minute, so the last job
had little to gain. The floor of 52 s leaves out the tenth of a link that is never granted, and the deltas of jobs that are already saved. With those it is 66 s. The median's leaves out that a host's link
carries one copy in 7 s, and is about 21 s. But a crowd is all of one age, so "oldest first" was no order at all, and copies took turns at crawling.

| The mean of 12 seeds, s: median; worst | First save | Greatest age |
|---|--:|--:|
| As it was | 34; 80 | 26; 64 |
| **A.** A gate: a first save waits outside the scheduler until both hops have room, and only then gets its holders. Links 90% booked | 30; 101 | 17; 44 |
| The same, booked twice over | 28; 88 | 19; 49 |
| **B.** Capture afresh while the second hop waits, and bring the first holder up to date | 36; 80 | 19; 57 |
| **C.** Smallest first | 26; 82 | 19; 72 |
| C, but one that is a quarter done goes to the front | 27; 83 | 21; 58 |
| C, and half done, in place of a quarter, for both that and discarding | 26; 87 | 19; 52 |
| The same on 24 seeds, after the interval's planner changed | 27; 86 | 21; 63 |
| **Chosen:** that, and a queued draft no longer holds up a newer capture | 27; 87 | 20; 45 |

All three trade the last job's first save for everyone's age, since what is discarded or held back is link time. C gets the gate's gain in 25 lines. The gate is `experiments/policies/first_saves.py`.
B added nothing to C. Committing only after a catch-up would improve the figure of age and nothing else, so it was not built.

[Real runs](figures-before-0.5.0.md#faults-at-peak) at 20db5c4 gave first saves of 30 to 33; 91 to 99, and ages of 17 to 24; 44 to 47. **The target is half of 0.3.0's. The median age is 41 to 55% of it, the worst just misses at 52 to 61%, and first saves miss.**
The last first save is a seventh later than 0.3.0's. `uplinks-faults` lost 57, 46 and 46% against 43, 48 and 45%, while 0.3.0 passed its budgets by 11 to 47%. That seed, run again, lost 54%, nearly all in uploading results. The campus with the thinnest uplink and the most slots got 48 of 104 jobs,
whose results alone need 50 s of it. The broker does not know a job's results when it chooses a campus, and that was left.
On `peak-thin` a job waits in the queue in place of running unsaved, which counts as lost time.

**Repairs did not move.** On `peak-repair`, two labs again took 15; 29 s, and 15 to 16; 27 to 30 with the gate, B and C, a floor of 4%, a weight of 256, wider bands, or no patience with a silent holder.
The floor of 11 s counts only lost holders' copies, spread evenly. A lost runner's job needs a new holder too, and a repair's source cannot be chosen: in one run 390 MB
had to move, and one lab's share of it needed 17 s of its whole link, after 3 s to notice.

## When hosts are slow

A grant lies unused while two hosts connect, sync and report. A small transfer was given the rate to last 0.1 s, and **after a second it was given all that it could take,** in case it was larger
than ordered. Orders have long been bounds, so that only made slow hosts hold more of a link, which made the rest later still. Now nothing is raised, a transfer behind a queue is stretched to half a second,
and one that brief is not pre-empted except by a restore.

| Simulated: 300 jobs that change 2 MB, on six labs of 500 Mbit/s, for 110 s | Saves | First save, s |
|---|--:|--:|
| 0.02 s to connect: before; after | 3,380; 3,581 | 16, 32; 14, 29 |
| 0.4 s to connect: before; after | 915; 1,976 | 34, 68; 24, 48 |

With 600 first copies of 32 MB, sparing brief transfers took orders from 17,200 to 13,600, and aborts from 1,790 to 950. A real controller with 2,100 such jobs spent a quarter of a core
sorting flows that had only a trickle to give. It now looks only at those with more.

We first took that controller's full links for this collapse. They were mostly the imitated hosts' fault: a receiver never heard of a rise in its rate.

## A small lab behind a fast link

Placement compares labs by their links, and then hosts within one. A lab of one host behind the default 5 Gbit/s looked the emptiest however much it was sent, so it held a copy of every job. With hosts' links
of 13 Mbit/s, 82 jobs queued for that one host, and a fifth of them were never saved. A lab's budget is now no more than its hosts' links together. It was found by accident, in sizing the hour.

## A far source that sped up too soon

On *Full*, an uplink reached 104 to 171% of its budget in four runs of five. We suspected the staging of restores, wrongly: with it off, `six-full` still reached 124%.
Listing each transfer on a link that was over, beside both controllers' bookings, showed a source sending at 72% of the link where its job's controller had booked a trickle.

When the source's campus slowed a transfer, the job's controller gave the rest to others, but went on ordering the old rate, so as to hear when there was room again.
The source's campus took that for a grant, and sped the source up. The job's controller, with nothing to give, had no change of rate to send, and put it right
only with its next repeat, up to 3 s later. **One field meant both "granted" and "wanted".** Now there are two. The far campus books up to `wanted_rate`, and
its source never passes `rate`. Speeding up costs one more round trip between the controllers, which the simulator does not charge.

| Simulated: the busiest 10 s of any link, of its budget | Before | After |
|---|--:|--:|
| `six-full` from 17:00 to 20:00, seeds 11 to 18 | 115, 99, 96, 105, 95, 99, 99, 114% | 95 to 96% |
| The same with no replicas, seed 5 | 109% | 97% |
| *Full* with no replicas, seed 8102, from 17:00 until stopped at about 19:30 | 104.5% | 97% |

`python -m drills.simulator drills/scenarios/six-full.toml --seed 11 --from 18h --duration 20h` gives the first figure. Its lost time is 18.3% before and after.

**Not shown.** The runs that gave 166 and 171% were not repeated to their end. One run of `surprise-building` took a *lab's* link to 104%, which is untraced;
the same seed on the later code stayed at 90%.

**Left.** Any slowing by a far target reaches the source a round trip late. The vaults hear of a rise up to 0.25 s late, so a transfer that is pre-empted and
resumed every second took a link to 119% for 0.2 s each time. No window passed its budget by that alone, but nothing bounds how often it happens.

## What did not work

Simulated on *Start* unless it says otherwise, each against the state of that time.

| Tried | Result |
|---|---|
| Priority and relay alone | First saves 64; 104, no better than 0.3.0's real 54; 106. The gain came with capturing afresh. |
| Booking both hops as one path, so that no first hop is left waiting for its second | Ages 15; 65, but the last first save took **341 s**: such a path needs four links at once. It is `whole-route` in `experiments/policies`. |
| Second hops before all first hops | The median first save went from 44 to 52, and the oldest commit from 38 to 56. |
| Shortest first within a band | The median gained 1 s, and the oldest commit went from 45 to 77. |
| Asking both the runner and the first holder for the second hop | 43; 98 against 44; 94. Kept for restores only. |
| Replacing a silent holder at once if most of its lab is silent | Two labs again in 15; 25 against 14; 24 on *Loss*, and p95 426 against 386 on the smaller campus. |
| Discarding a stalled save however far it had got | The last first save went from 96 to 107. |

## Wrong guesses

- *A pre-empted transfer resumes when it is told.* Its host looked at the rate four times a second. With the rate cut for 0.13 s in every 0.3 s it used **43%** of its
  grant, and with fifty looks a second 101%. The simulator could not show it.
- *Taking by rank must end.* Floors let transfers take from each other in a circle, which a property test found as a hang. One may now pre-empt three times in a round.
- *The shortest queue is the best place for a copy.* It is that of the lab that has just lost power.
- *A target that can send a checkpoint has it.* A restore's host that had it only as a draft was sent it again for ever, in one instant.
- *The stall after a failover is the links'.* Of the last 4.5 s, two were the new leader's wait for a controller that had died with the old. It now waits one for the last.

Pre-emption costs messages: in a steady pool about half as many orders again as there are ends of transfers, and six times as many while a crowd starts.

## Where grants lie unused

The simulator was sampled every 15 s from 9:00 to 10:30, with one seed. On `small-whole`, 23% of all granted bytes belonged to transfers that had arrived and waited for the holder's disk, and up to 73% of one lab's link.
On `small-target` that was under 1%, and lab links carried 75 to 94% of what may be granted. So the target pool's twin is bound by its links, and not by waste.
