# One plan of wanted copies, and one table of a save's transitions

## The problem

Holders, drafts, spares, replicas and surplus copies each had their own code for what to send, from whom and how urgently. A design review counted seven files that wrote a save's state;
the test that now forbids it finds nine in that code. The next features (a last save at a reclaim, a copy on the runner's disk, trials from drafts) would each have been one more special case.

## The design

All of it is in `site/copies/`.

| Step | File | May |
|---|---|---|
| Decide what becomes of a capture | `saving.py`, `rescue.py` | Call the transitions of `save.py` |
| Choose hosts | `holders.py`, `spares.py`, `replicas.py` | Draw at random, and keep the choice in the save's state |
| Tell the ledger who has what | `naming.py` | Commit, and rename holders |
| List the wanted copies | `plan.py` | Only read |
| Close the gap | `gap.py` | Send, persist and delete |

An entry has a role, a checkpoint, a host, a medium and a priority. Its sources and its size are the loop's business, since they follow from what each host has.

**Hosts are chosen before the plan, and not in it.** The choice is random and must stick, or whole copies would travel again, so it cannot be in a pure function.

**Two things are not as first drawn.**
- A replica's first copy is rationed among all jobs, and the links that one books decide the next job's turn. So `replicas.py` hands that entry to the loop itself. Only refreshes are in the job's plan.
- The loop does not cancel a transfer that the plan no longer lists. Restores share that table of transfers, so whoever drops a holder or a capture still cancels.

## Lines

| | Before | After |
|---|--:|--:|
| The seven files, and the save's state in `job.py` | 1,309 + 84 | |
| `site/copies/`, and `placement/draft_peers.py` | | 1,640 |
| Of those, `save.py`, `plan.py` and `gap.py` | | 226, 141 and 85 |
| All of `site/`, with the branches for old nodes deleted too | 10,358 | 10,557 |

**The guess of about 800 lines was wrong.** The five kinds of copy had only their sending in common, which is now 85 lines. The rest is rules, most of them the fix of some bug, and none was dropped.
Named transitions and the imports of more files then added lines. To get fewer, rules must go, and each must be measured by itself.

## The comparison

| | Before | Restructured | With the two later changes |
|---|--:|--:|--:|
| Seeds of the fault simulation that pass, of 72 | 72 | 72 | |
| Those whose whole trace is the same as before | | 70 | |
| `small-target`, seed 1, 4 hours: lost time, % | 1.286 | 1.288 | 1.288 |
| Its 95th percentile, % | 4.40 | 4.10 | 4.10 |
| Saves | 1,065 | 1,068 | 1,068 |
| Drafts | 26,163 | 26,123 | 26,123 |

The seeds are 5600000 to 5600071, in turn plain and with `--upkeep`, `--damage`, `--dear-writes`, `--networks --ill-timed` and `--crowd`. The two that differ were not traced.
Some orders now go out in another sequence, as all hosts are chosen before anything is sent. `small-target` has one campus, so lost time with replicas was not compared, and one seed does not show the noise.

## Only today's hosts

Nodes older than 0.5.1 are refused at their hello, so their branches went: hosts that use no relay, keep no drafts in memory, cannot take back an order to delete, or know no snapshots.
The fault simulation's agents were of 0.3.0 unless a test asked for more, so most scripted tests had never met a relay or a runner that holds only a delta. Sixteen cases failed on today's agents.

| Cases | Why | Now |
|--:|---|---|
| 3 | A relay got round the cut that they made | They hide the relays too |
| 3 | They looked for drafts on disks | They look in memory too |
| 3 | They needed a second hop by itself, or a copy on the runner's disk | They arrange that |
| 4 | They had won a race against a random delay | They wait for the event, or have work since the draft |
| 2 | The imitation asks for the disk of a whole capture, even for a delta in memory | That test lifts it. The imitation is still too strict. |
| 1 | Crowded seed 2609, a fault of the controller | Fixed, as below |

In that seed a job that changes all of its 96 MiB got a new holder across a thin uplink, and the copy waited seven minutes behind deltas of 4 MiB.
A whole copy was hastened after a wait only if it was over twice the job's delta. Now any is.

Every pinned seed takes another course with today's agents, so one that was kept for an old bug may no longer reach that bug.

## What it did not end

- [8302](bugs/8302-unfinished-first-saves-block-a-host.md): the copy in the way may yet be committed, so no plan may call it surplus. The ledger must first rule that checkpoint out, and a runner that returns must understand that.
- [8301](bugs/8301-a-grown-job-misses-its-last-save.md) is about when to capture, and needs hosts to report a job's size between captures.

## Where the next features go

None of these is built.

| Feature | Change |
|---|---|
| A last save at a reclaim | A transition to the holders' entries, at a rescue's priority |
| A copy on the runner's own disk | A role whose host is the runner. The loop already persists what a host has in memory. |
| Erased labs | A rule in `holders.py`, and `must_go` in `facts.py` |
| A trial from a draft | An entry for the draft on the candidate's host |
| A campus that is cut off | Draft entries with no naming. The pass must then also run while a change is in flight. |
