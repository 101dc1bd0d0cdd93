# Rehearsing snapshots

"Saved" meant only that two labs hold the same bytes. Some thirty states passed every guard and restored nowhere, and a guard for each would not converge.
So the runner restores each sealed snapshot, save or draft, beside the job and up to the moment before it would run. If that fails, the snapshot is declined.

- **Without content.** Files are holes. Only the image, the memory index, the attributes, the vDSO and the shim are copied in the pause, since a delta may lack them.
- **On the job's own file system,** by the real restore's code.
- **Of over 2,000 names, only those that the image mentions are made.** In a prototype 50,000 files took 5.4 s, and a stopping agent has 20. If the thinned rehearsal fails, a full one decides.
- **A rehearsal that the host kills** is a failed capture, and is not held against the snapshot.

**Turned down:** rehearsing only some, and falling back to the last rehearsed one. The later checkpoint's output is already committed, so that breaks P2 and P3.

**Cost.** The prototype took 0.12 to 0.25 s and 8 MB for each snapshot. The final code's processes have 6 MB of their own for a job of one process, 8 for 33 and 36 for 501. No budget counts that.

**Not covered:** pages, holders' copies, and hosts that differ from the runner. Nor what it would have to take from the running job: see bugs 5100, 5101 and 5106.

## The rehearsal alone

32 scripts of bugs 227 and 4102 to 4115 were run on the commit that added it, before the fixes for their cases.

| Scripts | Result |
|---|---|
| 24 | Right: none was called saved and then failed to restore. |
| 1, of 4108 | Declined, which the script takes for a failed set-up |
| 5, of 4110 and 4111 | Missed. They restore, with more memory or other bytes, and a rehearsal has no content. |
| 1, of 227 | Missed. The runner's file system allows the links, and the next host's does not. |
| 1, of 4109 | Not run, as it needs a guest |

## Cost against 0.5.0

This is of all the changes up to ad05f857, comparing included. The two commits took turns, three times each, on 32 cores that ran nothing else. The last three rows are from a busy machine.

| Median, with the range | 0.5.0 | Now |
|---|--:|--:|
| Pause, for a job of 30 MB in `drills.bench.snapshots` | 56 ms (50 to 63) | 74 ms (73 to 93) |
| Its agents' CPU for a save | 0.25 s | 0.25 s |
| Its delta | 5.31 MB | 5.35 MB |
| Running again after its host is killed | 0.43 s (0.38 to 0.43) | 0.33 s (0.29 to 0.38) |
| Later pauses of eight jobs, in `drills.bench.full_host` | 65 ms (58 to 71) | 107 ms (93 to 108) |
| That agent's peak, in MiB | 1,318 (1,289 to 1,410) | 1,412 (1,342 to 1,429) |
| Lost time in `compact-storm-snapshots`, seed 7001 | 1.29% (0.96 to 1.30) | 1.39% (1.19 to 1.44) |
| The machine's CPU for those three drills | 552 s (532 to 577) | 658 s (652 to 667) |
| Process 1's own memory, for 1 process | 6.0 MB | 6.5 MB |
| The same for 301 | 17 MB | 21 MB |
| `records.json` for 301, before compression | 59 KB | 676 KB |
