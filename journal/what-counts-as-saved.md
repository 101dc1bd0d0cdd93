# What counts as saved, and when a copy may go

## The problem
A checkpoint is wanted at the moment when its runner is gone, often with the rest of its lab. HTCondor keeps one copy,
neither synced nor verified: with one page zeroed, the job was handed the corrupt state 3 times of 3.

## How many copies, and where
Figures are from the fluid model of one day on 4,000 hosts.

| Saved means | Lost time | Stranded restores a day |
|---|---|---|
| The runner's own snapshot and one peer | | 53 to 62 |
| Two peers, one of them in the runner's lab | 0.8% | 15 to 44 |
| **Two peers in two other labs** | 1.2% | 4 to 24 |
| Two peers, one on another campus | 9.3 to 9.5% | |

**A wrong guess:** that the runner's snapshot could be one of the two. Its loss is the very thing that calls for them.
A copy on another campus that lags is of no use, since only the latest saved checkpoint may be resumed.

## Output is part of the checkpoint
With streaming on, 26 of 26 restarted HTCondor jobs showed 15 to 115 lines from the dead instance. With it off, nothing is
visible until the end. Here one ledger write names the checkpoint and the output that it covers, so output is visible
while the job runs and is never taken back. The broker's core must know that the bytes are in the vault without doing I/O.
Having the shell look them up would put a wait, and a race with collection, before every save. So the vault returns a sealed
receipt for each segment, and the core checks that the receipts lead from the committed head to the new one.

## When a copy may go
The danger is a holder that drops a copy while its vouch is still on the way to the ledger.

| Option | Cost |
|---|---|
| A drop is a ledger write that names the vouch, refused from then on | A write for each drop, and a list that grows in each record. |
| **Drop only what the record has outlived** | A spare copy of the saved checkpoint stays until the next save. |

A checkpoint is outlived when a later one is saved, or when its epoch is closed and it is not the saved one. The broker refuses
exactly those, and the property never reverts. So any record that was ever committed, however stale, is a safe licence to delete.

## When the epoch rises
**A wrong guess:** raise it at the first suspicion. Then three seconds of silence destroy all unsaved work, even when no copy is
in reach to replace it. The epoch rises only in the write that names a candidate which is already prepared and verified.
