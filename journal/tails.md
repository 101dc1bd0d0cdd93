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
