# No step of the leader is unbounded

The leader has one loop. A step of 2 s deposes it, the client repeats its request to the next leader, and so one user can stop the pool for everyone.
Independent testing at the stated limits found three such requests: [10502](bugs/10502-rerun-of-a-large-array-deposes-every-leader.md), [10503](bugs/10503-one-submission-stalls-the-leader.md) and [10504](bugs/10504-edits-pass-the-limit-on-sizes.md). The aim is 0.25 s.

`python -m drills.bench.longest_step` drives the core alone. These are CPU seconds of the longest step, in single runs on a busy machine. They leave out the ledger's writes, which had made most of the 33 s that a `cancel` of 100,000 held jobs took.

| Request | 0.6.0 | Now |
|---|--:|--:|
| submit: 64 folders, 64 data | 0.095 | 0.004 |
| submit: 64 folders, 10,000 data | 8.298 | 0.002 |
| submit: 10,000 parents, 1,000 inputs | 0.402 | 0.114 |
| cancel 1: 1,000,000 jobs and a child | 0.082 | 0.001 |
| rerun 1: the same | 5.644 | 0.079 |
| cancel 2: 1,000,000 jobs and a child | 0.052 | 0.001 |
| rerun 2: the same | 5.341 | 0.078 |
| release: 100,000 jobs that each have a record | 1.785 | 0.247 |
| edit --memory: 100,000 jobs that each have a record | 2.326 | 0.146 |
| edit --priority: 100,000 jobs that each have a record | 1.847 | 0.096 |
| edit --max-running: the same | Not run | 0.133 |
| hold: 100,000 jobs that each have a record | 1.765 | 0.075 |
| cancel: 100,000 jobs that each have a record | 1.281 | 0.134 |
| rerun: 100,000 jobs that each have a record | 0.263 | 0.085 |
| remove: 100,000 jobs that each have a record | 0.026 | 0.025 |

## Sets of tasks

| Option | Verdict |
|---|---|
| Ranges | Best for a cancelled array, and worst where every other job has failed: half a million ranges, in Python. |
| A bitmap of each state, kept up to date | No pass over the records. But four places write records, and each lone rerun of a large array would hold five bitmaps of 125 KB. |
| The bits of one number, worked out when asked for | **Chosen.** It has no state to keep right, and the stored bitmap already is that number. It costs one pass over the records that exist. |

## Changes in slices

A hold, release, cancellation or edit of an array already said in its first write what was under way, so that another leader could finish it. But both did all of it in one step, and other users' writes queued behind its 250 transactions.
It now takes 1,000 records for each commit. What could go wrong meanwhile, and what prevents it:

| Danger | Rule |
|---|---|
| A cancelled job saves or ends | Jobs that have a slot change in the first step, as before. |
| A cancelled job starts | Its owner gets no turn until the change is done. Taking only that array out of the queue would itself be a pass over all of it. |
| A second change overtakes the first | It is answered `unavailable`, and clients repeat that. |
| `status` shows half of it to the one who asked | The answer waits for the last slice, for up to 20 s. |

## Places in the queue

A job's place follows from its submission, so a new priority or `max_running`, or the end of a wait for parents, moved every place at once. Now each waiting job remembers the submission that gave it its place, until it *catches up*: in its slice, or just before anything else changes it.
The owner gets no turn meanwhile. Nothing is written, since a new leader lines every job up afresh. An array's old `max_running` keeps its own list of places until that is empty: with one list, each move would have shown or hidden them all.
A failed parent holds its child's records in slices too, and its rerun lets them go likewise.

## A controller's backlog

A frame with thousands of changes was one step, and so were all the frames that had arrived behind it. The leader now lets other work in after every 250 items.

## Collecting garbage

A collection walks every object that is not frozen, at about 0.7 µs each. One of 2 s [deposed a leader](where-the-time-goes.md#what-went-wrong) that had 14,000 connections. A leader of 20,000 jobs and few connections has 220,000 objects.
A census of real servers under load found almost no garbage among old objects: 200 closed connections left none. What remains is a core that has been thrown away, at the end of a term or when a deputy hands a campus back.

| Rule | Effect |
|---|---|
| A server collects and freezes once it has 150,000 new objects, and no longer only once a minute. Beyond 300,000, or 150,000 in a takeover, it freezes them unwalked. | With two million new objects in a minute, the longest stop fell from 0.24 s to 0.025 |
| A leader does not walk the frozen ones because its memory has doubled. That waits until it no longer leads. | The stop that deposed one is gone, unless the machine is short of memory |

| Not built | Why |
|---|---|
| Thawing a slice at a time | Python has no call for it, and a cycle that spans two slices would stay |
| Marking in Python, between other work | Its set of addresses would take the most memory just when memory is short |
| Collecting in a forked child | It would copy the heap, likewise |

## A long step is a delay

Each round of testing found another long step, so more must be expected. The harm came from what followed ([11730](bugs/11730-a-long-step-deposes-every-leader.md)): the leader was deposed before its write, and the next met the same request.
Replacing a leader helps only if the fault is its own. So **a leader whose loop is computing is waited for.** Computing means that the loop's thread gets a tenth of a core, by its CPU clock.

| Option | Verdict |
|---|---|
| Beat from the other thread while the loop computes, for up to 60 s | **Chosen.** A dead or paused leader has no such thread, and a blocked one uses no CPU. |
| Allow every stuck loop more time | It breaks the 5 s for a blocked leader. |
| Remember a request that deposed a leader, and refuse it | It needs a write before each request, refuses what is within the limits, and misses the leader's own chores. |
| Beat to controllers from the other thread too | Their TLS connections belong to the loop. |
| Controllers double their patience when the same leader takes them back | A flapping link looks the same. |
| For a minute after a long step, the leader's beats ask for twice that much patience | **Chosen.** The first such step still costs the connections, and a repeated one does not. That matters if the step is the answer to a hello. Controllers dial the other brokers after 1.5 s as before, and follow an heir at once. |

Costs: a leader in an endless loop is replaced after about 65 s, not 5. In the minute after a long step, a controller that is cut off goes on alone later, by twice that step.
It does not cover one call that keeps the interpreter's lock for 1.5 s, such as a collection of garbage, since no thread runs then. Nor does it cover a controller's own long steps.

## Not yet bounded

- [Parents times reruns of their whole array](bugs/11735-parents-times-whole-reruns.md), and [a campus's `Assign`](bugs/11736-a-campus-is-assigned-in-one-message.md).
- A submission or a rerun surveys each array that it names, which is a pass over the records of one whose jobs ended in different ways.
- The first step still reads each record once, and changes every job that has a slot: about 20 µs each.
- The overview reads every started job: 0.1 s for 20,000.
- A batch is one step: 8 µs for each parent that it names, which is up to a second. A round of dispatch takes as long for each size in the queue.
- A rerun opens the volumes that 0.6.0 packed, or whose jobs differ in their limits: 4 µs a job. A resume also opens those with checkpoints, and all if the array reads `data` of other jobs: 18 µs a job.
- A walk over everything still stops a controller whose memory has doubled, at most every six hours, and any server that is short of memory.
