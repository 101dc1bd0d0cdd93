# Notes that hold up no job, and the minute after a reboot

**Problem.** A `Note` said how a job stood, and was a guarded write like any other. Its job could take no step until the leader had answered. A reboot cost each job six writes, three of them before it ran again.
In [the third run at full size](where-the-time-goes.md), jobs also waited about a minute once their hosts were back, even on campuses with time to spare.

**Outcome.** A reboot takes three writes, and one round trip to the leader before the job runs. The minute was most likely spent at the vault, which is no longer on that path.

| One job in an idle pool (`drills.bench.operations`) | Reports | Orders | Looks | Writes |
|---|--:|--:|--:|--:|
| A start | 3 | 3 | 6 → 5 | 2 |
| A save | 4 | 8 | 8 → 7 | 1 |
| A restore on a holder, with its repair | 4 | 6 → 5 | 10 → 8 | 3 → 2 |
| A reboot, until it is saved again | 12 | 22 → 13 | 26 → 19 | 6 → 3 |

Changes to links and saves landed in the same hour, and have a part in the reboot's orders and looks. `tests/simulator/test_operation_counts.py` has today's counts.

## What each change gained

`drills.bench.busy_controller --slowdown 10 --leader 3`, on the scenario of `drills.bench.operations` with 700 jobs on 100 hosts. Each row is one run at that commit and one at its parent, on a busy machine. The hosts are away for 25 s.

| Change | Writes of records | News to controllers | News to hosts | The controller; the leader busy, s | The reboot's median, s |
|---|--:|--:|--:|--:|--:|
| Remarks | 11,316 → 9,340 | 11,310 → 8,605 | 21,507 → 21,773 | 183 → 183; 39 → 37 | 32.9 → 33.4 |
| A parked job is claimed at once. Mere holders are not told who runs it. A job at rest drops its old timers. | 8,977 → 8,331 | 8,238 → 7,590 | 21,634 → 19,646 | 145 → 142; 34 → 32 | 33.5 → 31.7 |
| Holders are named after a claim | 8,284 → 8,263 | 7,549 → 7,530 | 19,457 → 19,529 | 142 → 141; 32 → 31 | 31.7 → 32.0 |

**So these save writes and round trips, and little CPU.** The guess that notes were the minute was wrong, as far as a simulation can show. The last row matters only where a repair ends before the candidate is ready, as in half of the idle pool's restores.

## The minute

A parked capture's last output lay beside it on the disk. After the boot the host had to upload that before it could offer the capture. The vault [carries about 400 uploads a second](vault-batches.md), so 19,192 jobs need 48 s, whichever campus they are on.
The simulator does not charge for that. **This is inferred from the code and that rate, and was not measured at size.**

A capture could already carry its output, for a campus without brokers. Now a parked one always does, up to 16 MiB, unless it is of the job's end. The job starts on trial and uploads as it runs.
The queue at the vault is still there, and now delays only the trial's adoption. This also ended [11211](bugs/11211-parked-just-as-a-cut-begins.md).

Sixteen real jobs on one host make no such queue. In `drills.bench.reboot --jobs 16 --mib 2`, on two cores of a busy machine, run in turn, the last job stood still for 19.9, 13.6 and 14.6 s before, and 14.6, 13.3 and 14.4 s after. So that shows no gain.

## Remarks

| Design | |
|---|---|
| Send the next change without waiting, for the version that the note will make | If its owner changes the job first, that version is another record, which the controller has not seen. |
| Keep versions, and let the leader accept a change across notes | It loosens the one check on which every commit rests, and each note is still answered. |
| Keep words in a table beside the records | The next change must carry them along, or `status` flickers. The state would still need a write that blocks. |
| **A note keeps the version, and both ends apply it** | Chosen. `model/notes.py` is the one function. A remark on a version that has passed is dropped, and the controller is about to hear of the newer one. |

Two notes still get a version. A runner acts on having no holders, and takes in only a later version. And a controller that has never changed the job gets its epochs for trials with the answer.

**Cost.** Two records of one version may now differ in how an active job stands, so the fault simulation's checks of rules 1 and 9 allow that and nothing else. `status` learns of a restore in progress up to half a second late, though its times are exact.
A new leader shows the words of the last write until the controller has looked at the job again.

At first every remark waited half a second for company. But a save clears a job's reason, which was then blank for that long. Now only a restore's waits.

**The new timing showed two races.** Each had made an existing test depend on luck.
- A restore whose copy set out, and then had to make way, never took a sooner slot.
- A job that was kept through a cut-off got a needless trial if its host called more than 6 s after the campus's first: for 3 of 16 random networks. It now waits 15 s, and none of the 16 does.

## Not built

| | Why |
|---|---|
| `Due` inside `News` | They already leave in one frame. Packing both takes 1.16 µs against 0.96 for the news alone, and a frame takes about 50. Every host and both imitations would need a feature for it. |
| Fewer fields in `News` | Five fields that no host needs are 81 bytes of 585, and 0.15 µs, which is less than the copy would take. |
| Fewer looks | Of a controller's time in looks, 10% is the visit that each job gets once a minute, which catches any lost timer. Each other kind that never does anything is under 2%. The profile of a look is flat: nothing has over 3% to itself. |

## What stands in the way

The benchmark's own scenario, with instant servers and seed 1. No grace period, lease or wait for stragglers is on the path of the median job.

| Seconds down: median; p99 | | What they wait for |
|---|--:|---|
| Every host reboots | 25.6; 30 | Their hosts, which are away for 25 s |
| A lab loses power | 3.2; 128 | About 45 of 644 queue for a thin uplink to free slots, which placement expects to lose less than sharing cores. Another 12 to 15 were trials with no draft of their own. A start from below would close those, so they are awaited as long as their work would take again (rule 17). |
| 22 hosts are killed | 48; 67 | The only free slots at home are in the lab that has just returned. 121 copies of 10 MB queue for its link, and cross at 1.2 a second. |
| A class | 60; 315 | 120 last captures have to leave each lab by its link, and about 130 jobs have no slot until the class is over. |

The kills' 6 s could be met by sharing cores at once. That spreads the loss and saves none ([sharing-hosts](sharing-hosts.md)).
