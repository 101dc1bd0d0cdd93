# A reboot costs only its length

**In the teaching week's twin, the undeclared reboot of every host cost 7 to 8 points a day. It now costs about 0.3 with no erased labs, and about 0.35 with a third of them erased.** The target is 0.4.
Figures are simulated unless marked. They are points of a day, from the hours around Monday's reboot, and mostly from one seed, so differences under 0.05 mean little.

## The problem

A reboot took every draft at once, since drafts are in memory. A stopping agent had 20 s to get its jobs to two holders, which were stopping too. So jobs went back to saves that were 100 minutes old, and some lost every copy with the erased labs.

## The design

| Step | Where |
|---|---|
| The service tells the agent why it is stopped, and the agent tells its controller when it expects to be back | `host/going.py`, `host/core/departure.py` |
| Each job outlives the stop by a second, is stopped for good, and is captured whole | `Leaving`, and then a `LastSave` |
| Its unsent output, a note and then the copy go to the host's disk | `host/parking.py` |
| The controller waits for the job and keeps its holders, or has the host stay while it saves the job elsewhere | `site/reconcile/returns.py` |
| The next agent verifies the parked copies, greets, uploads their output, and then verifies its other copies | `host/store_adapter.py` |
| The capture is named as the job's draft, and resumes there [on trial](trials.md) | |

- **Parking needs no other machine.** A segment's name is a hash of its content, so the host works out the output's heads for itself, seals the capture, and uploads later. What the vault then answers must be those heads.
- **The copy is written last,** and a note counts only beside a verified copy. A power cut leaves all of it or none.
- **The capture is named only once its host is back.** Naming it outlives the peer's draft, which is all that is left if the host never returns.
- **An older checkpoint cannot win by accident.** The first greeting lists the parked capture, even before its output is uploaded. The promise to return is in the directory, for a new controller. If nothing was heard, the replacement is only a trial.
- **A new kind of record:** a note is of no use after a restore from a backup or a merge, since each closes its epoch. It goes with its copy.

## Each change's gain

| Step, on seed 101 | All jobs | Of that, those in erased labs | With no erased labs |
|---|--:|--:|--:|
| Before | 7.8 (seed 102: 7.0) | | |
| Parking and waiting, with each draft saved before its job resumed | Over 2.1 | 0.82 | |
| Trials from drafts, and erased hosts' jobs work on while they wait | 0.84 | 0.53 | 0.41 |
| A job avoids erased labs, at 600 s for each GB that it asks for | 0.70 | 0.35 | |
| So do copies | 0.64 | 0.32 | |
| The same at 2,000 s. It is [now 600](pacing-by-setbacks.md). | 0.58 | 0.23 | |
| The greeting waits only for the parked copies | 0.51 | 0.25 | **0.33** |
| No sharing of hosts at all, as a bound on the next | 0.43 | 0.16 | |

The rows after the first count all that the jobs lost in the 45 or 60 minutes from the reboot, so about 0.02 is other causes. A job that leaves an erased host now shares no host until that one is back.

**As built,** over the three hours from 4:00, jobs lost 0.46 on seed 102 and 0.43 on seed 103, where the same hours without a reboot lost 0.09 before these changes. Standing still and repeated work at the reboot were 0.32 and 0.30 of that.
Of 424 jobs, 1 and 2 repeated any work, and none started over. In an earlier run of seed 101, one job with nothing saved did, and lost under three minutes.
Avoiding erased labs cost 0.015 in two hours of classes (0.536 against 0.521), which is within the noise. No whole day was run.

## Erased labs

Their hosts' disks are of no use, and everyone who could take their jobs is rebooting too.

| Option | Verdict |
|---|---|
| Send what fits in 20 s, and have peers write their drafts to disk | 0.74 for those jobs, against 0.57 for staying ten minutes, both before trials. Many drafts were in the same erased lab. Peers still write such drafts, as a fallback. |
| **Stay until the others are back, and work on meanwhile** | Kept. The simulator puts the boot off by the whole stay. It holds up a lab machine's reboot, for at most 20 minutes, and systemd allows 30. |
| **Keep large jobs and copies elsewhere** | Kept. A lab's link must carry its jobs out and back, so their size decides the loss. |
| Keep those jobs' drafts in labs that last | 0.61 against 0.64, with the same work repeated. Not kept, as it loads links all day. |
| Keep their saves young | Not run. Drafts are five minutes old already, and the stay loses less than that. |
| Learn the hour from yesterday, or from systemd's scheduled shutdown | Not built. A declared reboot cost 2.8 points, as all last saves share the links. The stay needs no guess. |

## One way of leaving

A reclaim and a stop were two states of an instance that excluded each other, and each dropped the job if the other came first ([9660](bugs/9660-a-stop-meets-a-reclaim-or-an-end.md)). A suspend is a stop.
They are now two facts, which may come in any order: a reclaim says that the job stops at once, and a stop that its last capture goes to the disk.

**The wait for a signal gave way to a fact.** On every safe host the kernel notes a stranger's signal before the job can take it, and no driver then passes on a capture or an exit. So the core believes both at once, which also takes 0.25 s off every job's end.

| The stop finds the job | It is |
|---|---|
| Running, or halted by a reclaim | Parked |
| Being captured, for a reclaim or a limit | Captured again and parked, since it is still frozen. An upload that holds that up is put off. |
| Succeeded, as the runner or on trial | Parked as its end, and handed in meanwhile if the vault answers |
| Failed | Handed in if the vault answers within 20 s, and else run again |
| Captured and killed, after a reclaim | Sent, and the host stays while the holders reboot. The capture is a delta, so its own disk is of no use. |

| Option | Verdict |
|---|---|
| Keep the wait, and hold the halted job through it | Not built. A frozen job cannot die of a signal, so outliving the second would show nothing. |
| Keep a reclaimed job frozen until its capture is out, so that it can always be parked | Not built. It doubles what the owner must spare at every reclaim, for a rare case. |

A test plays 2,592 timings of the three events against the core. `promises-reboots` with seed 2, which had failed, holds: 15 reboots and 14 reclaims repeated nothing.

Seed 11 then failed in another way. A host had parked its job and gone, and the job was started from an older save, as that was quicker than three minutes of waiting.
That gained at most two minutes, and only where no hand-over had been possible, so it is gone: a job now waits for a host that is due back with it. Seed 11 then held.

**Two wrong turns,** both found by the fault simulation within 700 seeds.

- Failures were parked too. A saved end is final, so a failure with a retry left lost both that and its results.
- A reclaimed host stayed for any holder that was due back, and was itself one of them. A holder that has stayed for 20 s is no longer awaited.

## On real processes

`python -m drills.bench.reboot`, with 40 jobs on one host and every host off for 5 s: none of 12,063 steps was repeated. Each job stood still for 56 to 59 s, on four cores that four other busy processes shared.
With 30 jobs, and the broker and controller rebooting too, it was none of 6,010 and 43 to 50 s, on cores as busy.

`python -m drills.desktop reboot` ran the units under systemd 257 in emulation, with a stand-in for the agent. A whole pool never became ready there in 15 minutes.

## Wrong guesses

- **The agent first asked `systemctl list-jobs` itself.** That answered at a restart, and not in a real reboot, even with the unit ordered after the bus. So every reboot would have passed for a power-off. Root now asks, in `ExecStop`. The stand-in for `systemctl` in the tests could not have shown this.
- **logind's lock for a suspend gives 5 s,** too little to write gigabytes. A unit before `sleep.target` has no such limit, and reuses the whole stop.
- **The first wait was keyed on the rescue that it then called off,** so orders went round for ever. The simulator found that, and 130 seeds of the fault simulation had not.
- **A hand-over's own bytes were counted as the queue ahead of it.** One of 10 to 20 s was begun, found too slow and given up, over and over (seed 8200255 with `--dear-writes --reboots`). Its own copies are now left out of the estimate.
- **A stopping agent ignored a reclaim,** which mattered once jobs could work on. The fault simulation found that.
- The check of a job's software and data (6802) could be left until after the boot only if the cache outlasted it, and what was wrong in memory would go unseen. So the shutdown waits for it.

## On 3,001 real agents

After a reboot of all, 114 of 20,000 jobs repeated steps, mostly one. Two were followed.

- One was given up while its parked capture was being saved, since a rescue was awaited only as long as its 26 s of work.
- The other was given up some 80 s after its host had left. The likely cause is that its output was still on its way to a busy vault, for which it was given 60 s.

Both waits are now five minutes, as for a reclaim's capture. That run was not repeated.

## What is left

- A parked job's pages are packed and unpacked on their way to the store, which is most of the time of a large one.
- A job that is saved by exits with 85 is parked only if it exits within 20 s. A reclaim's capture is lost if the stop comes after it and no controller is in reach.
- A job is not saved while the only hosts with room for its copies are all in erased labs, and its status says that it is at risk.
- The reboot adds about 10 GB to each host's writes, since every job is parked and then saved.
