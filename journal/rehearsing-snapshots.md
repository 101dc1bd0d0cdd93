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

This is of all the changes to snapshots, comparing included. The machine had a load of about 120 on 32 cores, so times are rough: with files, running again also went from 0.45 to 0.84 s.

| Medians of 3 runs | 0.5.0 | Now |
|---|--:|--:|
| Pause, for a job of 30 MB in `drills.bench.snapshots` | 0.12 s | 0.20 s |
| Its agents' CPU for a save | 0.20 s | 0.24 s |
| Its delta | 5.32 MB | 5.37 MB |
| Running again after its host is killed | 0.65 s | 0.93 s |
| Process 1's own memory, for 1 process | 6.0 MB | 6.5 MB |
| The same for 301 | 17 MB | 21 MB |
| `records.json` for 301, before compression | 59 KB | 676 KB |
