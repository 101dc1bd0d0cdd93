# Splitting the host's instance

## The problem

`Instance` had 71 fields, and any of its methods could write any of them. Which combinations could occur was written nowhere: that a job is never both asked for a checkpoint and
being captured, say, or never both leaving and past a limit. The host also asked for a job's kind on 35 lines of 12 files, and `host/instance/` had 12 imports of the drivers' insides.
The next features add states to just this code: a reclaim that stops a job and then saves it, jobs that outlast a reboot, and trials that make drafts.

## Before and after

| | Before | After |
|---|--:|--:|
| Fields of `Instance` | 71 | 18, of which 10 hold its parts and 7 never change |
| Fields of its largest part | | 14 (`Allotment`, which is sizes and has no states) |
| Fields of `Run`, `Save`, `End` | | 7, 9, 8 |
| Fields of `Pace`, `Backoff`, `Notes`, `Alarm` | | 8, 4, 4, 1 |
| Fields of `Move`, `Leaving`, `LastSave`, `Deadline` | 7 in `LastSave` | 4, 2, 7, 7 |
| Lines of `instance.py` | 604 | 462 |
| Lines with its parts | 638 | 1,060 |
| Longest function there | 68 | 26 |
| Lines of `host/` that ask for a job's kind | 35 | 0 |
| Imports from `host/instance/` past the drivers' interface | 12 | 0 |

No state went away, and the code grew: by about 420 lines for the split, and 200 for the drivers' interface. What that bought is five closed types (`Role`, `Step`, `Stage`, `Hold`, and
`Leaving | LastSave`), a table of phases, and transitions that assert where they start. The freezer's deletion took out 42 lines, tests included. Users lose nothing.

## Options

| Option | Verdict |
|---|---|
| One state machine for the whole instance | Phase, role, capture and reason for stopping vary independently, so the table would be their product. Not built. |
| Parts that hold each other and order effects | The order of effects is behaviour, and would be spread over seven files. Not built. |
| **Parts that keep state, and an `Instance` that joins them and alone orders effects** | `instance.py` is still long, since most rules concern two parts. |
| A move as a third case beside `Leaving` and `LastSave` | It would change behaviour. A move into memory may be wanted during either, and then replaces the outcome that the move ends with. Left as it was. |
| The core calls the driver to plan | The core may do no I/O, and the simulations have no drivers. **It reads three traits.** |

Two traits are equal for today's three drivers. They are apart since they answer different questions: `stops_on_demand` says when to capture, and `captures_processes` how much.

## Where the next states go

| Feature | Its row |
|---|---|
| A reclaim stops the job, and then saves it | A `LastSave` with its own outcome and deadline. `Hold` already has the job stand still from the capture on. |
| A job outlasts a reboot on its host's disk | A `LastSave` that is given up on once the capture is on the disk. It comes back as a trial. |
| A trial makes drafts | A `Role` that is in `_CAPTURING_ROLES`, and not in `_COMMITTING_ROLES`. A capture still uploads output, which such a role must not. |

## How we know that behaviour is kept

The old and the new core were given the same events, and every effect, report and time of waking was hashed.

| Driven by | Amount | Differences |
|---|---|--:|
| The fault simulation, in eight of its modes | 400 seeds, 700,862 events | 0 |
| Random events that a worker and a controller could send, for all three kinds of job | 8,000 seeds of 150 draws. The first 1,200 reach all but one line of the instance and its parts. | 0 |
| The simulator, by its figures | `compact-storm-snapshots` and `compact-power-off`, seed 1 | 0 |

None of those runs the worker or the drivers. For them there are only the tests with real processes.

## What failed

Moving `Awaited` into the interface made every VM's guest panic. A guest runs `leftovers.py` with only a few of our modules, and no VM test was run before that change went in.
The type is back where it was, and `tests/test_shape.py` now checks what a guest's modules import.

## What looked dead

- The freezer's ways of holding a thread on arm64 were dead. Only a VM's monitor is frozen now, and VMs need x86_64. `cuts.py` stays, since waking a paused pool uses it.
- `signal_after` is not. A host of 0.5.1 sets it in an outcome and reads it from the record, and meets new brokers during an upgrade. It can go with support for those hosts.
- Every event of the core still has a sender. `SafePoint` serves exits with 85, VMs and snapshots.
