# Checking the promises after the rebuild

The save path and the controller were both rebuilt for 0.4.0, and were then checked by someone who had written neither.

## What no scenario covered

| Gap | How it was closed |
|---|---|
| Every drill's jobs asked for 6 GB of disk, so none had its directory in memory. | `promises-memory` |
| States were so small that runners held all of them, and a relay took milliseconds. | `promises-bases` wipes both holders of a job whose runner has only a delta. `promises-relays` restarts holders during saves of several seconds. |
| The standard job has one file. | By hand: four jobs renamed, linked, truncated and mapped the files of a tree of 75 to 90 MB, and verified it at each start. All were right after 334 saves and 43 restores. |
| Mixed versions met no faults. | By hand: `promises-hosts` and `promises-rescues` with each lab's first host at 0.3.0. Both held. |

## Faults of the product

| Found by | Fault | Kind |
|---|---|---|
| Asking who else uses `/dev/shm` | A job whose files were [cleaned away](directories-in-memory.md#others-clean-devshm) succeeded. | A wrong answer |
| Seed 8410492 | A resumed job [gave out its origin](kept-checkpoints.md#what-else-threw-work-away) after saving later checkpoints. | A wrong answer |
| Seed 9140493 | A doubted exit on one host counted towards the three kills that fail a job. | Rule 12 |
| Seed 6300099, `--upkeep --streams` | A recovery went back to a checkpoint that one host still had as a delta base. News went only to hosts whose copies had been of use, so this one refused to send it for ever. | No progress |
| Seed 9145207, `--damage --streams` | A job that could not start waited for the word of a lab that could set nothing up. | No progress |
| The drill of backups | A rehearsed restore [halted the live pool](trusting-the-ledger.md). The drill had been changed to avoid that, and uses the live client files again. | An outage |
| A `host join` that died silently | A handshake that had lost its race was still in OpenSSL when the command exited. With twelve dials on two busy cores, 10 of 240 commands crashed. Breaking those off first left none of 480. | A wrong exit code |

## Faults of the checks

Each was told from a fault of the product by the nodes' logs, and has tests of what must still fail.

- **The first status of a checkpoint was taken for its commit.** A holder took the job over within 0.3 s, and the old runner had become a holder.
- **A save came and went between two statuses,** without one holder, which rightly deleted its copy. It used to keep a delta base, which hid this. That is now allowed if a reader of output met the save.
- **A loss was dated by its record.** Full disks had stopped the job and the ledger together, and a starved machine took 11 s to start the ledger again. Where most brokers' disks were full too, such a loss may now be recorded until 5 s after the next acknowledgement.
- **A crash was recorded after the end of the fault that caused it.** The drill now records one or the other at a time.
- **Two machines' clocks were compared to the millisecond.** A running holder's disk lacked a checkpoint 3 ms after its commit, by a leader whose clock was
  over 20 ms behind. A survey by another machine is now allowed 50 ms. The moment of a power cut is allowed nothing.
- **A clone excused giving up a job for ever.** It does so now only until its twin is welcomed back. The hold then lifts by itself.

## Runs

The first round ran each scenario once, three to a machine, on fresh seeds. 28 of 34 held. Four failed for the reasons above. `machines` took 5.1 s
and `vaults` 5.8 s where 5 are promised, on machines with no idle CPU for most of the run. Of 10,000 seeds of the fault simulation, three failed: two are above, and one was in the drill's own code.

`power` ran on eight machines, with 16 real cuts. All 75 answers were right, and its one finding was the clocks'. The allowance leaves all 161 tests of a holder's disk.

The second round, at 0ae5899, had all the product's fixes above. 29 of its 34 scenarios held, and no record shows a wrong answer or a lost save.
The five that failed ran on machines with no idle CPU for 70 to 244 s.

| Scenario | Finding | Cause |
|---|---|---|
| `machines` | Saves took 5.1 s, twice | The product's, in time only. Open. |
| `frozen` | Saves took 5.6 s after a controller's pause, and 7.0 s after the leader's | Likewise. It met the 5 s in the first round. |
| `large-campus` | A save took 8.5 s when a controller lost power, 16 s after the large campus had lost another | In time only. Not traced. Open. |
| `large-copies` | A lost instance that no fault explained | The check's. A kill was imposed a second after it was recorded, and the instance started in between. That now explains it. |
| `cold` | A `fetch` gave up after its 60 s, so one job's results were never checked | The drill fell behind, and kept a broker down for 40 s in place of 8, just before the next power cut. Left as it is. |

To tell load from logic, `machines` and `cold` were run on the same seeds with CPU to spare. Both held, with saves of at most 4.2 s in `machines`. The failures above still stand.

Of 10,000 more seeds, 9305932 and 9306109 stalled under `--damage --streams`. A job that could never start waited twice as long before each retry, up to five minutes.
Failed starts are now forgotten once they have cost a retry. That fix came after the last round, and has only its test, those seeds and 500 fresh ones behind it.
