# Planning saves and drafts by all that they cost

## The problem

Once the simulator charged for CPU, a plain checkpoint server with deltas beat Tidepool on every variant: 0.57% against 0.72% on the reference pool,
and 0.90% against 1.71% on *Thin*. The worst host wrote 496 GB a day. Every figure here is simulated, unless it says otherwise.

## The floors

`python -m drills.simulator.floors` searches every plan and pair of intervals for each class of job, with even links, no queues and endless memory.

| Floor, % | Target | With the costs as last measured | With the cheapest that we measured |
|---|--:|--:|--:|
| Reference | 0.25 | 0.40 | 0.34 |
| *Programs* | 1.0 | 0.94 | 0.90 |
| *Thin* | 0.45 | 0.47 | 0.41 |
| *Whole* | 0.8 | 1.31 | 0.98 |

So three of the four targets are below their floors. The reference pool's is set by the pause, which reads all 3 GB. With no scan and no copy at all it
would be 0.24%. The server is given the same pause, so half of its figure is out of reach too. What Tidepool can win is the server's fetch at each restore,
and the long intervals that the server's one link forces on heavy jobs.

## Where the time went

Lost time is too noisy to choose by, as a small pool has 30 losses an hour. So we sampled, by class, the age of the saved checkpoint and of the latest draft. *Expected
redone* is 5% an hour of the draft's age, plus 2.25% an hour for class changes, which take the draft too in 60% of cases in the runner's lab and in 6% elsewhere.

| Before, on the small pool | Light | Medium | Heavy | Cause |
|---|--:|--:|--:|---|
| Reference: interval between captures, s | 100 | 110 | 153 | CPU was free wherever a core was spare, and cost 0.22 points. |
| Heavy jobs' drafts that stayed in their lab | | | 49% | A draft was weighed on both hops of a save, though it crosses one. |
| *Thin*: age of the latest draft, s | 243 | 324 | 231 | It should have been 50 to 100. |
| Share of the time spent sending one | 42% | 16% | 15% | See below. |

**Why *Thin* redid 1.27 points.** The runner holds only a delta, so a new neighbour first needed 3 GB from a holder, across two thin lab links and last in their queues.
The job made no capture meanwhile. When its save fell due, that outlived the copy on its way, and it all began again. Now the runner is asked for one capture of everything,
which costs a second of pause and crosses no lab link. The neighbour writes that to its disk, and gets every later capture first, even one that is to be saved.

Three faults were the simulator's. A neighbour's drafts were charged the whole state in memory, though they share pages with its disk. A job lost at the very end of a slice
was taken back to its save and not its draft. And an hour's warm-up was too short for *Thin*, whose first copies alone take that long.

## The design

`policy/save_plans.py` works out three plans: saves alone, drafts to a holder, and drafts to a neighbour. Each gets its best intervals, and the least expected loss wins.
CPU is priced by the cores that a host's jobs leave free: all of it with none, 40% with one and 3% with more, as traced on real machines. A link's or a disk's
budget is both a limit and a price. The root of the hazard that only a save covers sets its share of them.

No rule says that drafts should go to an idle host. That follows, since one holder is kept on a free slot anyway, and its CPU costs nothing: 97% of heavy jobs' drafts go there or to
another lab's holder, and a job is on that host in 5% of cases. A draft is neither relayed nor verified until it is saved.

## What each rule gains by itself

One campus of 448 hosts in eight labs, with 250 jobs, on seed 102. The figure is own saving, pauses, CPU and expected redone work, in %. Restores and hosts' pauses add 0.07, or 0.13 on thin links.
Runs that should be alike differ by up to 0.01. These had the cheaper costs.

| Switched off | 5 Gbit/s labs | 1 Gbit/s | Two cores a host | GB a host a day | Verdict |
|---|--:|--:|--:|--:|---|
| Nothing | 0.323 | 0.517 | 0.801 | 127 | |
| All drafts | 0.630 | 1.410 | | 141 | Kept |
| Drafts to a holder | 0.397 | 0.505 | | 150 | Kept |
| Drafts to a neighbour | 0.323 | 1.369 | | 123 | Kept |
| The price of CPU | 0.333 | | 1.234 | 133 | Kept |
| The price of wear | 0.329 | | | 137 | Kept, for the writes |
| The margin for a change of peer | 0.326 | | | 128 | Kept: within the noise, but each change costs 3 GB |
| Putting off a save while its links are busy | | 0.510 | | | Deleted |
| A cap on drafts' share of the runner's link | 0.323 | | | 127 | Deleted |
| Learning how a delta grows | 0.321 | 0.511 | 0.774 | 136 | Deleted |

Adding a term for hashing a large state gave 0.806 on two cores, and was taken back. Trusting drafts less (a quarter of losses take a holder's too, and not 15%) left the sum at 0.324 and made saves
younger, which is what survives a reboot of every host. So that stayed, though class changes alone would put it at 2%.

Planning to fill 80% of a link left heavy jobs on thin links in a queue for 57% of the time, in which they make no drafts. With 65% it was 27%, and the sum fell by 0.02 on each of two seeds.
With 55% it rose again. So it is 70%, as before.

## Wrong guesses

- *A delta that grows in proportion to its age is free to send often, so the controller should learn its curve.* We fitted `limit x age / (age + lag)` to two deltas, which gives closed forms
  for everything. Light jobs then did without drafts on thin links, and writes fell by 7%. Lost time did not move on any pool, and on *Whole* it was worse, 3.43 against 3.09. The loss is flat near its
  best interval, and light jobs were near theirs anyway. It runs as `python -m experiments.policies growing-deltas`.
- *Drafts only need memory that no job was promised.* On a host whose one slot is promised everything, no job then had any. Hosts now report what can be borrowed.
- *The controller knows what a host has.* A host drops outlived copies without a word. A neighbour that had missed one draft was sent deltas that it could not use, about 2.5 times a job a day, until it was blamed.
- *A factor on the interval between saves means what it did.* The fault simulation triples that interval to get more drafts. Plans with drafts already had longer ones, and one seed in thousands
  left a job unsaved for over ten minutes. The factor now applies, as it used to, to the interval without drafts.
- *Every core to spare costs something.* Placement took any cost to mean a cramped host, and for ten minutes passed over free holders.

## The budget for writes

Saves were planned at 230 GB a day but came at 0.7 of their interval, and nothing counted first copies, replicas or neighbours. Saves now come on time. A host's share falls to a fifth as what it has really written
in 24 hours goes from 248 to 298 GB, and past 310 it is chosen last. Labs are also compared by the load on their disks: they had been balanced by their links alone, so a lab of 24 got as many copies as one of 100.
Over 25 hours of the small pool, hosts wrote 109 GB a day and the worst 298. Another seed gave 127 and 331, so those marks were lowered by 20 GB to where they are.

## *Whole* is still lost

| On 200 hosts that lend 14 GB, for two hours with class changes | Lost, % | Written, GB a host a day |
|---|--:|--:|
| Before | 5.9 | 509 |
| Planned, within the budget for writes | 4.6 | 295 |
| Copies spread more by disks, and less by spare cores | 4.7 | 319 |
| No drafts | 5.7 | 281 |
| No budget for writes | 3.4 | 587 |
| The server | 2.2 | 1 |

Three jobs a host need three times the first copies: 152 GB a day, and young jobs' write-back adds 62. That leaves 116 GB for saves, so a heavy job is saved every 100 minutes. Drafts cannot fill the gap,
as a host with four such jobs has no memory for their changed pages, and class changes leave half of the hosts so. We kept the budget, since it protects owners' disks. Such a pool needs more memory, or a server.

## The outcome

[The manual](figures-before-0.5.0.md#results) has the last sweep. The reference pool went from 0.72% to 0.52% and *Thin* from 1.71% to 0.88%, though costs and the simulator changed meanwhile too, and the server
went from 0.57% to 0.54% and from 0.90% to 0.91%. That is a draw, and we had expected to win by a fifth. Two hours of one campus had shown 0.48%, and hours with class changes, where the server's fetches queue, a clear lead.
Over whole days, holders' CPU takes back half of what restores gain, and longer waits for inputs and for rescues most of the rest.

*Whole* is worse than the table above suggests, and worse than the last sweep's 6.3% and 14.4%: 7.7% with 14 GB and 20% with 12 GB. Two hours did not show it. The likely cause is that the slowing of
hosts near their day's budget acts only after many hours; that was not tested by itself. Nor does it hold every host there to its budget: the worst wrote 1,961 GB a day.

Not tried: starting a trial from a draft while it is being saved; writing drafts to disk when a host is shut down in good order; and moving jobs off hosts whose cores are all taken.

## Four failed seeds of the fault simulation
Each was mended in the product, and its seed is now a test. A fix also changes what its seed goes on to do, so each cause was read from the failing trace.

| Seed | What happened | Fix |
|---|---|---|
| 9701588, `--upkeep` | A job that made drafts went unsaved for ten minutes. | The factor on its interval applies as it used to. |
| 9720173, `--streams` | A transfer between campuses went on at a trickle after both controllers had forgotten it. | A controller stops one that a host lists and nobody books within a lease. |
| 9705457, `--streams` | A campus reported another's copies to a new leader 16 ms before that other had reconnected. The job was held as if its last copy were gone. | They are reported again whenever the roster changes. |
| 9743679, `--streams` | A recovered ledger took a save back for a job in epoch 0. Its controller took it for a new job, and tried for ever to hand it back. | A job with a saved checkpoint is a restore. |

After the last of these, 2,800 fresh seeds passed, 700 of each kind.
