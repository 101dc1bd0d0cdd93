# The slowest saves and restores

At 4,000 real hosts the medians were on target and the tails were not. After a server's fault the slowest sentinel took 5.6 to 11 s to save,
against 5. A job whose host lost power ran again after 3.0 s at the median and 41 s at p99, against 5. The logs of those runs were gone.

So the biggest campus of `hour-short` was simulated alone for 16 minutes, without its server faults, and every slow save and restore was traced.
That takes a minute, and showed both tails at once. Unless it says otherwise, a simulated figure here is one such run, on seed 1.

## Slight saves

With no server's fault at all, sentinels went up to 9 s without a save. The guess had been the queue on the links. That was the least of three causes.

| Cause | Remedy |
|---|---|
| Intervals go as the root of the delta, so a storm stretched even 16 kB to 3 s. Past twice what was asked, most captures became drafts. | A job gets the interval that it asks for, if that takes under a quarter of an equal share of its links. |
| On a full link a small transfer took only the rate that finishes it in 2 s, and a save has two hops. | A *slight* transfer takes the rate that finishes it in 0.25 s, even from a restore. |
| A controller that doubts itself waited 6 s or more for a missing holder, though another copy costs 256 kB. | It waits 1.5 s for such a one. |

| Gaps between a sentinel's saves | p99 | Worst | Over 3 s |
|---|--:|--:|--:|
| Before (simulated) | 3.8 s | 9.1 s | 473 of 14,089 |
| Slight up to 94 kB | 1.6 s | 5.5 s | 9 of 15,296 |
| Up to 312 kB, so its first copy too; and no new holder in a lab that has just lost a host | 1.6 s | 3.8 s | 6 of 15,311 |
| Real, 72 hosts in a storm, one run each: before; after the first step, with others' changes to the vault | 4.9 s; 1.9 s | 5.9 s; 2.4 s | |

In those real runs the slowest save after two power-offs of the leader went from 6.8 and 4.1 s to 3.0 and 2.8 s. At 4,000 real hosts it still
took 5.3 and 5.03 s, because a new leader was in place only after about 3.2 s. The last sentinels were those whose commit the old leader had made
and not announced. They may not capture again until they hear (rule 10), so the rest had to come out of the election.

The first design let slight transfers overbook a link by 3%, out of the margin for headers, which needs no message to anyone. It failed the test that
no link is ever granted more than its budget. Taking the rate from a large transfer keeps that true.

## A lab that looked idle

The same run redid 6.8% of its work, and a third of its jobs had saved nothing after eight minutes. All were queued for one lab, 408 s deep.

A lab's load was the sum of its jobs' deltas, and a job with nothing saved had none. A lab whose jobs were all stuck on their first copies therefore
weighed nothing, and drew every new job, which stuck in turn. Its backlog did count, but as a factor on that zero. A first copy now weighs its whole size,
and redone work fell to 0.55%. Real jobs do not start in such step, and the real runs had not shown it.

## Failing over

- **The 11 s** was put down to a second controller being dead. By the code there is another cause, which a test now shows. The cut-off campus's controller
  had come back 15 s before. Until its campus went home it had no hosts, so it counted as the least loaded and became the biggest campus's standby.
  Hosts take a minute to reach a new standby. A returning controller now counts with its own campus.
- **With no standby,** hosts asked the live controller just before it was appointed, and then spent a second dialling the dead one. One drill of 259
  hosts took 6.3 s. That dial now runs beside the search, and the same seed took 3.7 s, though on a machine half as loaded.
- **A new controller began each job's interval afresh,** so on another seed a job that was already due saved at 5.1 s. An asked interval now counts from the last save.

## Restores

There was no one tail. `python -m drills.incidents` now says what each slow restore met.

| Real, 4,000 hosts: one host loses power | 585a95b | d658bb8, cut short |
|---|--:|--:|
| Restores; over 5 s; p99 | 229; 62; 41 s | 128; 29; 15 s |
| Mostly a fetch of 35 MB at 100 Mbit/s, for want of a free holder | 36 | 16 |
| A draft was rescued first: 7 to 12 s | 6 | 6 |
| While a broker was down: up to 13 s | 7 | 6 |
| A trial started, its host was lost too, and the figure runs on to the next start: up to 51 s | 5 | 0 |
| Started within 5 s, but the program was slow to say so | 7 | 1 |
| Stranded by the stampede | 1 | 0 |

We had been sure that the 41 s was the servers' 40 s pause, in which 3% of all losses fall and no epoch can be granted. It must count. But the first run
above had no pause and the same p99, from lost trials and a stranding. With a few hundred restores, p99 is the third worst.

**Free holders that were not.** Each job was meant to have a holder with a free slot, and by the controller's count nearly all did. But holders were chosen
lab first, by link, and the small labs were full but for a host or two. Those got every copy, until no job fitted on their disks: so it was for a tenth
of the jobs here, and a third on the reference pool. A free holder must now have the disk, takes four jobs a slot, and is replaced as soon as its slot is taken.

The first version looked for such a holder in any lab. When three labs lost power, nearly all free slots were in the lab of 300, and its link fell
1,846 s behind. So a lab that is a fifth more loaded than usual is left alone. The price is that in a storm some jobs have no free holder, and those are the fetches above.

**Dead candidates.** Idle hosts beat every 4 s, so after a lab's power-off a restore tried up to eight of them. A lab that has just lost a host now comes last.
After 300 hosts lose power, the worst restore went from 12.1 to 3.4 s simulated, and from 9.3 s (48 jobs) to 6.2 s (22 jobs) real.

**Doubt.** A new leader made every controller ignore silence for 6 s, though its hosts had never left. A lone silence now starts a trial at once. The first
version did so while a crowd connected too, and failed the test for that.

**Rescues stay.** A third of simulated restores first save a draft, which takes two hops.

| Simulated, after churn | Running again: p90; p99 | Redone work | Lost time |
|---|--:|--:|--:|
| **Save what got out, and then restore** | 6.9 s; 9.0 s | 0.51% | 1.36% |
| Restore at once from the last save | 5.4 s; 6.6 s | 0.77% | 1.64% |

Neither meets 5 s, as detection takes up to 3.2 s and one hop 1.7 to 2.8. Lost time matters more. A trial from the old checkpoint during the rescue would meet the letter
of the target, and all its work would be thrown away. A trial from the draft itself would break rule 6. Beginning at the first missed beat would gain 1.7 s, which is not enough. None was built.

## At full size

Simulated at 4dd07d3, without and with these changes to the controller. The first row is a day on seed 51. The rest are four runs of 4.5 hours, on
seeds 71 to 74, in which two labs of 300 and then three sets of three labs of 100 lose power.

| | Before | After |
|---|---|---|
| The reference pool: lost time; the worst 1% of 2 to 4 h jobs | 0.430%; 4.7% | 0.429%; 3.5% |
| Lost time, without starts and ends | 0.71, 0.60, 0.68, 0.61% | 0.62, 0.50, 0.61, 0.52% |
| One lab: running again, median; p99 | 4 s; 38 to 125 s | 4 s; 35 to 56 s |
| Three labs: median | 44, 18, 18, 18 s | 18, 18, 18, 4 s |
| Three labs: p99, which is an hour if enough jobs wait for the power | 1,050, 934, 3,647, 969 s | 3,632, 726, 1,034, 729 s |
| Three labs: stranded | 4, 3, 9, 2 | 6, 0, 2, 4 |
| Three labs: in two labs again, p95 | 1,357, 1,346, 845, 1,716 s | 595, 558, 714, 621 s |

One day of `surprise-building` on seed 51 went the other way: 0.490% to 0.498%, and a median of 18 s to 44 s. The median jumps between three values: a
standby (4 s), reading a copy (18 s), and fetching one first (44 s). Three labs still miss both targets, probably because they take many of the
campus's free slots and free holders with them.

A day of the small pool seemed worse too, 0.59% against 0.52% (0.55% against 0.54% on another seed). All of it was in starts. The one that we traced was the
simulator's: a stream that began on a full link kept a twentieth of its rate to the end, and 30 jobs waited for it.

## A controller's core

With 4,200 emulated hosts on one controller, decisions took about a tenth of its time, and writing answers to beats about two fifths. A host asks for
answers only to notice a dead controller, and one with a standby is summoned anyway. So it now asks at every fourth beat.

| Share of a core with 2,100 emulated hosts, taking turns (the machine's load) | | | |
|---|--:|--:|--:|
| Before | 25.0% (44) | 24.3% (50) | 42.7% (154) |
| After | 20.6% (33) | 23.4% (42) | 25.1% (94) |

The load moves this as much as the change does. At 4,000 real hosts the biggest controller's mean did not move (30% and 31%), and its peak went from 57% to 49%.
When that emulated controller was killed, saves took 0.5 to 1.1 s before, and 0.9, 2.0 and 5.7 s after. The last was at a load of 99, while 260 real agents started beside it.
A kill resets every connection, so answers play no part in it.

## After the second hour: restores

One host's power-off took 8.3 s at p99 without any server's fault, and that was also the median of the storm's jobs. The biggest campus of `hour-calm` was
simulated alone for 12 minutes, with the storm at the fourth, from a6f59f2. Its storm's jobs took a median of 8.1 s. The sum is 2.6 s to miss the host, and two
hops of 2.85 s: the draft goes from the neighbour to one holder, and on to the other, each at a host's full 100 Mbit/s. Nothing queues.

| Simulated, seeds 1 to 4: about 315 restores after churn | Median; p90; p99 | Over 5 s | Lost time | Why not |
|---|--:|--:|--:|---|
| Before | 3.0; 6.5; 9.7 s | 19% | 1.35% | |
| No rescues | 2.8; 3.4; 6.1 s | 9% | 1.51% | A restore then costs 28 s with its redone work, against 19. |
| The neighbour counts as one of the two, once the runner has gone | 3.0; 5.9; 8.8 s | 18% | 1.36% | It bends rule 3, and half of those jobs then fetch a copy instead. |
| A host is missed after 1.7 s, not 3 | 1.7; 4.9; 7.7 s | 9% | 1.32% | The simulator has no late beats, so it shows none of the cost. |
| Both of those | 1.7; 4.4; 7.4 s | 7% | 1.32% | |
| **The second hop goes to a host with a free slot** | 3.0; 6.5; 8.8 s | 18% | 1.35% | |

None meets 5 s. Even without rescues, a job with no free holder needs detection and one hop, which is 5.9 s on these links. Relaying a delta as it arrives would
save a hop, and was not built: a holder relays only what it has verified.

The last row was kept, as it removes the third hop that 3% of restores made. On twelve seeds p99 went from 11.1 to 9.0 s, and lost time stayed at 1.36%. Six hours of `small`
on three seeds were unchanged, and with 1 Gbit/s labs lost 0.930, 1.070 and 0.816% before, and 0.933, 1.070 and 0.818% after. No link passed 92%. It is done only if the
delta is over half of a copy. Otherwise a whole copy would delay the save, and could cost the draft. It will not move the 8.3 s.

## After the second hour: waking from a pause

Sentinels saved once after the servers' 40 s pause, and then had a gap. Ninety-six real hosts showed none. It took the 2,000 emulated jobs of `drills.bench.traffic`, saving every
15 to 40 s, with 18 sentinels. Every job falls due in the pause, and waits at a vault with its output. A sentinel's first upload is at the head of that queue, and
its second at the tail. The vaults serve 450 to 800 a second, but under 200 while they shake hands with the hosts' pings, of which one took 1,300.

*The refused push was a false trail.* A waking controller repeats its orders before it has read that they were carried out. The holder has the copy, so it refuses the sender
3 s later, and nobody waits for that. A rehearsal at 4,000 real hosts had over 350 at each waking, and three sentinels captured their next checkpoint before the refusal came.

Its logs showed a true fault. A vault's 4 s for finding the leader ran out in its own pause, so on waking it sent 1,113 hosts to other brokers.

| Emulated, at a6f59f2; one figure for each pause, with the machine's load at 22 to 89 | The slowest sentinel's gap, s | The median job's first save, s |
|---|---|---|
| Before | 6.3, 9.5, 9.7, 9.4, 9.4, 7.7, 10.5, 6.7 | 6.4, 7.2, 9.1, 7.7, 6.5, 6.4, 7.3, 6.8 |
| **A vault does not blame the leader for its own pause** | 8.1, 6.4 | 7.4, 5.4 |
| A host that hears no broker and no controller stops pinging, until 3 s after a controller is back | 6.7, 12.8, 6.6, 7.1, 6.1, 5.8 | 2.8, 11.5, 6.4, 5.6, 6.1, 5.6 |
| Both of those | 6.1, 6.2 | 3.4, 2.9 |
| The vault serves its newest and oldest in turn; and with the hosts' silence too | 9.5; 9.5 | 6.0; 5.7 |

Only the first was kept, as it is plainly right, though its gain is within the noise. The hosts' silence gains about 3 s after 40 have been lost, and would put off
their noticing a broker that had lost power. Serving the newest fails because most jobs, whose first save is 40 s old, come straight back with another. So the gap stays, at one pass through the queue.

## A campus that lost a job in two seconds

The checker saw a cut-off campus lose a job after 2.2 s, and not 5 minutes. Its controller was elsewhere. A runner is missed in 3 s and an idle host in up to 6, so a trial abroad
with little work to match took over before nine tenths were silent. Such a trial now waits for 7.4 s of silence. It runs meanwhile, so that costs nothing.

## Thin lab links

The checker's new test of link budgets failed on the thinnest labs. There were four causes, each hidden by the one before.

| Real, one run each: the busiest 10 s of a lab link | `promises-rescues`, seed 4022 | `promises-drafts`, seed 4023 |
|---|--:|--:|
| Before, at 444cfd5. A piece of 256 KiB left at once, and was a whole second of the budget. | 125% | 105% |
| The kernel paces each piece (taken out) | 109% | |
| Pieces worth 0.1 s of the rate | 103% | 115% |
| A new controller stops its predecessor's transfers, and a host that was silent gets the aborts that it missed | 96% | 110% |
| A cancelled transfer resets its connection. TCP had delivered its backlog 3 s after a cut had healed. | 95% | 93% |

The kernel's pacing needed no change on the wire. But a receiver gives up after 10 s without a whole piece, so it could not go under 52 kB/s, a fifth of that link.
Older receivers refuse short pieces, so a new one says that it takes them.

Fresh seeds at 0544401 reached 92% (`drafts`, 708023) and 99.6% (`rescues`, 52777). The second had a fifth of the budget too much for 4 s after a controller's death.
That was not traced. A new controller still knows nothing of inputs that are on their way, and leaves another campus's transfers running.
