# A draft is held by its peer alone

**The problem.** A runner kept every page that had changed since the last save, and so did the peer that had its drafts. With saves hours apart, that is most of each job's memory, twice more.
In the simulated [target pool](target-pool.md) it filled every host, and a fifth of the jobs got no drafts.

## Options

Once the runner has freed a draft, its next capture is of use only to that peer. What differs is how it recovers when the peer goes.

| Option | Recovery | Why not |
|---|---|---|
| Keep the pages, as before | Send them again | The memory. |
| Free them, and then hold everything | A whole capture | A job that changes a twentieth of its state would need twenty times the room, just when a lab has lost many hosts. |
| **Free them, and keep a bit for each page that has changed since the save** | Read those pages from the job again | Chosen. The masks were already kept, and the scan needed one more line. |

We first meant to free a draft when the ledger's record says that a peer has it. But the record does not say when that peer has gone, or when the controller has chosen another, so each loss would have wasted a capture.
The order for the next capture now names the draft, and is sent again when that changes. A controller of 0.4.0 never names one, and so gets the runner that it expects.

## What it costs

- A peer's death now puts everything since the last save at risk, until the next capture. Before, so did the runner's death in that time, since the runner's own copy dies with it. So nothing is lost that was not.
- The runner can no longer sample the delta since the save, and estimates its size on the wire from how well the state compresses.
- The peer still needs room for the old draft and the new pages together.
- A state of up to 64 MiB stays on its runner.

A runner also keeps free memory ready for its next capture, which used to outrank other hosts' drafts. It now gives that up for one.

A capture that does not fit at all [still goes through the disk](bugs/2570-captures-spill-to-disk.md).
