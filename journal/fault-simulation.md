# Seeded faults against the product's own cores

## The problem

The promises rest on three cores that talk across links that break, and most of the ways to get that wrong need two or
three faults within milliseconds of each other. A drill on real processes meets a few dozen faults in five minutes and cannot
be repeated. So `drills/chaos/` runs `BrokerCore`, `ControllerCore` and `HostCore` in imitated shells on virtual time.

```sh
python -m drills.chaos --seeds 0-999 --jobs 8 --reached   # exits 1 if a seed fails; counts the rare events
python -m drills.chaos --seeds 17 --trace                 # every fault, message and write of one seed
```

A seed draws a pool (one to three campuses, one to four labs each, tight disks, undialable and multi-slot hosts), a
tuning, a workload and some of 31 kinds of fault. The faults run for 90 s. Two seeds in ten fail only servers, and one in ten
brings back an old ledger. A seed replays exactly, but only against the same code: any change of policy changes every run.
So each finding below has a scripted test in `tests/site/`, which was seen to fail with its fix taken out.

## What is checked

| When | Check |
|---|---|
| Each ledger write | Every holder really has a whole, synced copy, in two labs besides the runner. Committed output extends what was there, is the runner's, and equals what the checkpoint's instance had printed. Each grant descends from the saved checkpoint. A job is blamed only for its own failure, and given up only if no known host has a copy. Restores come before new jobs. |
| Each act of a host | An epoch starts once, after its grant is durable, from the bytes that were captured. A trial shows nothing. No saved checkpoint is deleted, and no runner is stopped without the ledger's word. |
| Each answer to a user | An acknowledged job is durable, a key gives one job, and a read lies between the ledger at the question and at the answer. |
| With only servers failing | No executing job loses its epoch. |
| After the faults | Held jobs' copies are repaired, running jobs save, nothing stalls for 130 s, and every job ends. No copy, candidate, booking or link share is left, and the pool falls quiet. |
| After an old ledger | The broker halts if any node has a stamp that it lacks, and every job ends after a recovery. |

## Choices

- **The oracle reads disks and instances, not reports.** Each line that a job prints names its ticket, and a job's state is all
  that it has printed. A splice or a wrong origin is then a plain comparison.
- **The shells keep the real timings.** The backoffs, beats and probes are the agent's and the controller's own. Finding 7 exists only
  because a host's backoff can outlast a controller's settling time.
- **Faults strike around changes in flight.** With faults at random times, 8,000 seeds passed once findings 1 to 9 were fixed. Aiming
  faults at the hosts of a change in flight, and adding tight disks, firewalls and late enrolments, found 11 to 15 within 3,000.
- **Finishing is too weak a test of liveness.** The first version asked only that jobs end and nothing leak, and found 1 to 3. A job that never saves
  ends all the same. So some jobs now linger until they have been seen to save, and stalls and wrong blame are failures too.

## Findings

None broke P1 to P4. Seeds are those of the code at the time.

| | Seed | What happened | Fix |
|---|---|---|---|
| 1 | 257 | A slot booked for another campus's restore stayed booked for good if the job then came to this campus. | The booking lapses unless the job's attempt is on that host. |
| 2 | 6 | A revoked host's holdings were kept, and looked through, for ever. | They are forgotten. |
| 3 | 291 | Each failed probe of an undialable host was announced to every campus. | Only a change is. |
| 4 | 95 | A stale instance's refused upload counted as its host's fault, and benched it. | It is a lost instance. |
| 5 | many | An agent that was back within seconds of a power cut was told that it was a clone, and to delete its folder. | Only if the earlier run goes on beating. |
| 6 | 1940 | A job was handed back while its candidate's host was silent. Nobody discarded the candidate, and on a full pool it kept its own job out for ever. | A host gives up a candidate whose job is in the queue. |
| 7 | 1435 | After a long outage of the servers, a healthy host came back later than the settling time and had lost its job. | A runner that was silent while the controller settled has `straggler_seconds` before it is replaced for good. Its trial starts as before. |
| 8 | 668 | A job was held as having lost every copy, while a holder that had been replaced during its absence still had one. | The record lists `former_holders` until the next save. |
| 9 | 2991 | One campus's transfers kept another's uplink full, and a third's job was refused for ten minutes. | Room is kept for the guest that has been refused longest. |
| 10 | scripted | A trial that could not start counted as ended, was promoted at once, and displaced a paused runner. | Such a trial is lost, and the job then waits out its runner without trials. |
| 11 | 139 | After a recovery a controller went on choosing hosts that the ledger no longer knew. | It starts the campus afresh, and the hosts are taken back. |
| 12 | 901 | A holder with less than a whole checkpoint free refused every delta. | An order carries the size that is expected. |
| 13 | 2454 | Guests that followed on from each other jumped the campus's own queue for a link. | The queue is served first. |
| 14 | 2583 | A job that had ended in time failed, because its paused agent heard the time limit before the exit. | A late alarm waits a moment. |
| 15 | 99 | After a recovery a host was asked for ever for a copy that it had rightly deleted. | It answers with its holding. |
| 16 | 25 | A job that waited for shared inputs was given its own host as their source, which crashed the controller. | What a host lacks is worked out again after the wait. |
| 17 | 9705457 `--streams` | A job was held as having lost every copy, while another campus had one that the record did not name. That campus reached a new leader first, and the broker dropped its report, since no controller served the job's campus yet. | Every roster, and one precedes each assignment, makes all campuses report such copies again. |
| 18 | scripted | The same hold, after a job had changed campus while its replica was on a third. Only the campus that it left knew of the replica. | That campus asks the replica's host to report again, and the answer goes to the job's new campus. |

Five failures were the simulation's own. A candidate made during a shutdown was not marked as struck by it. A user's repeated
request lowered a quota after the faults. Copies that had been set aside counted as copies. The imitated store had no limit, which
also meant that a job with no room anywhere was expected to save. And the oracle missed a grant that shared one write with a hold.

## The checks can fail

`tests/chaos/mutants.py` takes out one safeguard at every layer that enforces it. The tests catch each with one scripted story.

| Removed | Caught as | In random seeds, of 100 |
|---|---|---|
| The epoch check, on the host, the vault, the controller and the broker | P3 | 25, and 13 more that hang or crash |
| The second lab, in the choice of holders and both checks | P1 | 53 |
| The store's sync | P1 | 87 |
| Verification | P2 | 1 |
| Committing output with its checkpoint | Rule 2 | 87 |
| Stopping the output at the safe point | Rule 2 | 68 |

These six have since been rebuilt, and twelve added: see [checks-that-can-fail](checks-that-can-fail.md).

Verification is the weak one: a copy must rot and be restored from before the next save replaces it.

## Runs

With every fix in place, seeds 0 to 9,999 all passed: 465 hours of pool time, in under seven minutes on ten shared cores.
The tests run seeds 0 to 19. How often the faults bit:

| Event | Times | Seeds |
|---|---|---|
| A checkpoint was proposed for saving | 172,226 | 8,281 |
| A write's outcome was unknown | 7,964 | 3,174 |
| A deposed leader's write was refused | 6,675 | 2,618 |
| A trial was claimed for a silent runner | 4,717 | 1,817 |
| A job was stranded | 1,605 | 529 |
| A rotten copy was found | 1,098 | 484 |
| The broker halted on an old ledger | 769 | 769 |
| A job lost every copy | 251 | 171 |
| A candidate's copy failed verification | 208 | 136 |

An earlier 600 seeds ran all but 12 of the statements in the controller's core and all but 20 in the host's. They reached few of the
broker's refusals, because a correct controller does not provoke them; the broker's own tests do.

## What it cannot see

- The shells, the copy store, the vault's replicas, etcd and the sandbox are imitated. Rules 4 and 14, and rule 15 for ledger members,
  are tested elsewhere. The syncs and the verification that the mutants remove are the imitated store's.
- A copy that is destroyed after its host has vouched for it is excused, since nothing could know.
- After an old ledger, only the halt, progress and the integrity of what is started are checked.
- Pools have a few dozen hosts at most, and runs last minutes, so scrubbing, learnt timetables and the effects of scale are not reached.
  Clones appear only in a scripted test. Real transfers share a link's rate; imitated ones each get what they were granted.
- Where copies go beyond two labs (rule 3's "wherever the pool allows") is policy, and is checked only in a scripted test.

## Left open

- With three holders, a new third holder never gets its first copy if that takes longer than the interval, since each save cancels it.
- A surplus copy of the saved checkpoint is never evicted. If copies fill every host that suits a job, the job waits.
- A copy or a candidate on another campus whose last news was lost stays until the next resync, at most five minutes.

## Two checks made strict

Whether a job would fit on an idle host was judged by the product's own sum. `room.py` now works it out from the manual's rules and the machines' real contents. Of 24,000 such questions in 60 crowded seeds, it found room in 178 where the old sum did not, and the reverse in 20.
A job could also be blamed on one lab's word if every other host had ever been unable to run it, or if it had failed elsewhere long before. A host is now excused only for 15 s after it changes, and failures only count since the job last ran well.

With `--crowd --snapshots --dear-writes`, which is new, 5 of 550 seeds failed. Three led to fixes, and are in `tests/chaos/test_snapshot_faults.py`. The other two, 423013 and 426106, are traced in [2757](bugs/2757-seeds-that-still-fail.md).

## Ten thousand seeds for 0.5.0

Seeds 60000000 to 60009999 ran once each at df1c768e, in blocks of ten over these options. That was 851 hours of pool time, and 140 minutes of one core. **Eight failed.** None lost a checkpoint or committed output.

| Options | Seeds | Failed |
|---|---|---|
| `--networks --snapshots --streams` | 2,000 | 0 |
| Those, and `--crowd` | 500 | 5 |
| Those, and `--workflows` | 1,000 | 2 |
| Those, and `--restricted` | 1,000 | 1 |
| Those, and `--workflows --restricted` | 500 | 0 |
| Those, and `--damage`, `--upkeep` or `--dear-writes` | 1,000 each | 0 |
| `--networks --streams`, with and without `--crowd` | 500 each | 0 |
| `--snapshots --streams`, or no option | 500 each | 0 |

| Seeds | Check | Finding |
|---|---|---|
| 60001418, 60007013 | The duty to save | Copies took a snapshot's room, which is since fixed: [2758](bugs/2758-a-snapshot-outgrows-its-host.md) |
| 60005211, 60006015, 60007813 | The duty to start, and no spinning | Since fixed: [2760](bugs/2760-waits-after-failed-starts.md) |
| 60000380, 60005188 | A child reads exactly its parents' results | A wrong answer, which we first took for the check's fault. The owner removed jobs of an array, and then submitted its reader, which got only those that were left. Such a submission is [now refused](workflows.md#what-failed). |
| 60005636 | Nothing is left behind | The check's fault. A cancelled job was bound to a campus whose only host left was of 0.4.0, and could not export its snapshot. The copy was rightly kept. Excusing it would have hidden real leaks, so the run now upgrades one holder, and still asks that nothing is left. |

Crowded pools with snapshots fail once in a hundred, so more seeds of that kind would find more.

Before the last fixes, about 3,570 other fresh seeds found two faults, of which one broke rule 5. Both are in [2757](bugs/2757-seeds-that-still-fail.md).

**A seed replays exactly.** Eighty seeds of eight mixes gave the same traces in two processes with different hash seeds, time zones and orders. Wrappers around the clock, the system's randomness and the count of cores saw no call. Only the watchdog is real: it allows 60 s of CPU, and the slowest seed in the tests took 17 s. All of this was on one machine and one Python.

## Fresh seeds after those fixes

While those eight were being fixed, 5,039 more seeds ran on several versions of the code, 2,166 of them with `--crowd --snapshots`. Seven failed, and each now has a fix and a scripted test.

| Seeds | Finding |
|---|---|
| 70000073, 70030203 | More of 2760 |
| 70000165 | More of 2758 |
| 70003761 | The first fix of 2758 also cleared disk on a host of 0.4.0, which takes no snapshots. |
| 70000019 | [3050](bugs/3050-a-snapshot-waits-for-a-slot-that-cannot-come.md) |
| 70010625 | [3051](bugs/3051-a-full-holder-keeps-a-job-unsaved.md) |
| 70010756 | [3052](bugs/3052-no-exporter-among-doubted-hosts.md) |

Then 1,592 ran once each on the code of cfcf2fd4, which was 176 hours of pool time. Seeds 71000000 to 71001128 had the same mix as the ten thousand, and 72000000 to 72000462 had `--networks --snapshots --streams --crowd`.
**Two failed,** both among the 523 with those four options. Neither lost a checkpoint or committed output.

| Seed | Check | Finding |
|---|---|---|
| 72000043 | The duty to save | Open: [2781](bugs/2781-saves-wait-for-a-copy-coming-home.md). Saves waited over 130 s for a whole copy to come home across a full uplink. |
| 72000316 | Rule 5 | Open: [3053](bugs/3053-a-late-order-deletes-a-named-copy.md) |

## Fresh seeds after 0.5.0

Seed 93003117, with `--snapshots --streams --dear-writes --upkeep`, was the check's fault. It counted a lab as able to run a job, though its one suitable host had been stopped before it ever greeted a controller.
Seed 93004036, with `--networks --workflows --restricted --damage`, was too: a second rerun of a job now stands for its first rerun, which the check did not know.
Seed 93004149, with the same options, **still fails**. Its user reruns a job that can never start 12 times, each takes 370 s to fail, and the run allows 4,000 s in all. That limit was not raised.

## Modes together, and hosts of 0.5.1

`--old-hosts` runs 0.5.1's own host core, which it imports from git under another name. Every event and effect is encoded and decoded on the way, so new fields are lost as on the wire.
An imitation with its features switched off was the other choice, and would have shown only what we remembered of that release. Half of those hosts are upgraded during the faults.

Each mode had passed hundreds of seeds alone. Together, about one seed in a hundred failed at first.

| Seeds | What happened | Fix |
|---|---|---|
| 9400127, 9400131, 9500288 | A line of two trials was never adopted. Its holders were old hosts, whose word for a middle epoch does not count. | They are not chosen for such a capture. |
| 9970034 | An old host deletes such a capture without a word. Had the top trial then been dropped, its word would have counted again. | It never does once a trial has begun above that epoch, and the host is asked again after the save. The check of rule 5 allows it that deletion. |
| 9200073 | A hand-over from a rebooting host looked quick only while it was not under way, so orders went round for ever. | The choice to wait is final. |
| 9200120 | A reclaimed host was told to write a draft of which it had only a delta, and so dropped it. | It is not told. |
| 9100265 | Without a broker, an ended job's draft was offered for ever to a host that refused it. | The plan leaves out a peer that the job avoids. |
| 9401238, 9401275 | A far host that was kept for a job was booked for a draft that it could not resume, and let go, every 13 s. | The draft passes it over. |
| 9500171, 9500521 | [Two faults of the new way of leaving](reboots.md#one-way-of-leaving) | |

Four were the checks' own. A guest that makes way may capture ahead of its turn (9200051). A job on trial is owed a save, and not a start (9200054).
A late host can bring the first lab that is not erased (9200084). And an old host that lacks a job's feature does not suit it (9400947, 9960176, 9980078).

4,140 fresh seeds were run in over ten mixes of modes while these were mended, and 30 failed. Of failures with one message in one mode, only one or two were traced.
The last 260, on the code with every fix, pass. The 10,000 that were wanted would take about four hours of one core.

The mutant `a_line_outlasts_a_save` was caught as soon as a host was told, and so never reached the ledger's check of rule 6. A second now keeps the line from the hosts, and does.

## Ten thousand seeds for 0.6.0

Seeds from 110000000 on ran once each, in blocks of ten over twenty mixes of the seven modes below. Every mix had a reboot, sharing or a cut-off in it. The code moved on between the runs, as faults were mended.

| Mode | `--reboots` | `--sharing` | `--cut-offs` | `--dear-writes` | `--networks` | `--old-hosts` | `--crowd` |
|---|--:|--:|--:|--:|--:|--:|--:|
| Share of the seeds, % | 70 | 55 | 60 | 50 | 40 | 25 | 10 |

| Code | Seeds | Failed |
|---|--:|--:|
| 8f5ffb14 | 5,000 | 4 |
| With the fixes of those | 2,789 | 2 |
| 5741df3d, with a new order of the controller's work | 2,300 | 3 |
| 7e9a1e02 and 724b7908, with the fixes of those | 1,574 | 3 |
| 916ebf7f, on seeds from 110020000 | 1,184 | 2 |

None lost a saved checkpoint or gave a wrong answer. Each fix of the product but the last has a scripted test that fails without it. **Four seeds still fail.**

| Seed | Check | What happened | Fix |
|---|---|---|---|
| 110000699, 110005732 | The duty to start; a stall | A job kept away from the one host that could settle its fate | [9700](bugs/9700-a-mended-host-ranks-last.md) |
| 110001543 | A stall | A rebooting host stayed until the others were back. It headed the list of those that were due, which was pruned only from its head, so a revoked host counted as due for ten minutes. | One that stays goes to the end of the list. |
| 110003856 | Nothing is left | A reclaim turned away a draft that was all that a host had of a job. It kept an empty entry, and beat as a busy host for good. | The entry goes. |
| 110004226 | Rule 5 | A reclaimed host was told a second time to write a draft, and dropped it while it was writing it. It had not vouched for it, and two others had the save. | A write that has begun is finished. |
| 110007079 | The duty to start | An old ledger had lost only an enrolment | **Open:** [9725](bugs/9725-a-lost-enrolment-goes-unseen.md) |
| 110009302 | The duty to start | A job's end was saved as a cut began, and the answer was lost. Its host parked the end again, and the ledger refused that capture every second, for good. | A saved end outranks a parked one. |
| 110009350 | A stall | A job reached its time limit in a cut, with a capture that carried output. The upload of its end took that to the vault, so nothing was left to hand in, and no receipts were ever shown. The job stayed `finishing`. | A host shows receipts for as long as it lists such a capture. |
| 110009750 | Rule 10 | The check's fault. It took a trial's time limit from the last line that any host was told, and another lone controller had dropped that trial. | It takes the last line that has the trial. |
| 110010711 | Repair | Every host of the only lab that is not erased had been revoked. That lab still counted, so no two of the others would do, for a repair or for any save. | A lab whose hosts are all revoked does not count, here or in the check of P1. |
| 110011188, 110020990 | The duties to start and to save | Both are crowded, and a copy of 100 MB had queued for over 100 s | **Open.** They look like [6407](bugs/6407-crowded-seeds-still-fail.md), and were traced no further. |
| 110020596 | Rule 10 | A job captured out of turn before its time limit, and again when its agent was stopped. The check allows an instance one such capture in all. | **Open.** It is probably the check that is wrong, which was left as it is. |
| 110011361 | An unexpected error | A controller answered a request for a save while another change to that job was in flight. It contained the error. | It waits for that change. |

The 30 that failed before were not run again. Only 17 were recorded, without their modes, and a seed replays only against the same code.

**A seed takes 1.1 s of CPU,** so a core runs 55 a minute, and not the 40 that we had thought. There is no hot spot to remove. In a sampled profile no function had over 2.4%, the controller's own core had 35%, and the collector 4%.

**What these seeds cannot see is lost work.** [9720](bugs/9720-a-save-in-flight-discards-a-cut-off-line.md) and [9721](bugs/9721-a-pause-drops-a-trial.md) each threw hours away, and broke no check. Both were found by following single jobs.
