# The holder's log

## The problem
A holder wrote each changed page to a loose slot, copied it into its block when the older version was dropped, punched a hole where it had been, and
wrote it a third time into a standby. Each save also wrote a delta file, and its 3.3 MB record twice. We had counted the bytes handed to the file system, which
were twice the delta. The kernel counts whole folios made dirty, and 1,230 scattered pages touch most of them: 5 MB changed counted as 393 MB written.
That count is also what an owner's `daily_writes` is held to. How much of it reached the device was not measured.

## The layout
| Option | Against it |
|---|---|
| Fill any free slot, and never move a page | It writes the least, but 4 KiB at a time all over the file, and in the end a restore is one read for each page. |
| A file for each save | Deleting one and writing another costs 0.54 CPU s a GiB, against 0.23 for overwriting. And format 1 would need a second reader. |
| Whole blocks, copied on write | Sixteen times the writes for scattered changes. |
| **The same file, as a log of 1 MiB zones** | Dead pages take space, and a block's pages lie apart. |

Each save's pages are in the order of the state. So a stretch of the state is one stretch in each save, and one `preadv` for each of those reads it, gaps and all.

## How much dead space
`python -m experiments.compaction` models it. Each cell is the pages written for each one changed, and the most space as a multiple of the state.

| Zone | Compacts from, to | Light | Medium | Anywhere, 1% a save | Anywhere, 30% |
|--:|--:|--:|--:|--:|--:|
| 1 MiB | 1.25, 1.15 | 1.11 in 1.3 | 2.84 in 1.3 | 3.23 in 1.3 | 2.12 in 1.5 |
| 1 MiB | 1.5, 1.35 | 1.00 in 1.5 | 1.65 in 1.5 | 1.90 in 1.5 | 1.56 in 1.7 |
| 1 MiB | 2, 1.75 | 1.00 in 1.5 | 1.04 in 2.1 | 1.33 in 2.0 | 1.22 in 2.2 |
| **1 MiB** | **2.25, 2** | 1.00 in 1.5 | 1.01 in 2.3 | 1.22 in 2.3 | 1.14 in 2.5 |
| 64 KiB | 2.25, 2 | 1.00 in 1.3 | 1.00 in 1.9 | 1.15 in 2.3 | 1.10 in 2.4 |

The aim of 2.5 times the delta on two holders allows 1.25, so only the last two rows will do. Small zones would give up sequential writes for little.
The space is cheap, because punching gives it back without a write whenever something needs it.

## What each change gains
`python -m drills.bench.holders`, 2,000 MiB, with 0.3.0 beside it on a busy machine, one run each. MB written on one holder for each save, by the kernel's count, with no standby.

| Changed, MB | 0.3.0 | Now |
|--:|--:|--:|
| 5 | 393 | 6.3 |
| 63 | 1,811 | 64.5 |
| 419 | 2,381 | 423 |
| 2,097, which is all | 2,102 | 2,100 |

The CPU of a hop without TLS went from 0.18, 1.03, 4.4 and 9.2 s to 0.16, 0.99, 3.7 and 6.6, which now includes reading the new pages back.
The first two pairs were at a load of 18, and the others at 70 to 150. The price is space: 1.0 to 2.4 times the state, where it was 1.0.

| Change | Gain by itself |
|---|---|
| No fold | All of the table above but the next row's 5 MB. |
| The table stored as steps, compressed | A record of 1.3 MB in place of 3.3, and once for each save in place of twice. |
| No standby | 205 MB by the kernel's count, for 16 MB changed in 512 MiB (`python -m experiments.standbys 512`). |
| A sum for each 64 KiB as written | The read-back after a save of 63 MB reads 63 MB. By blocks it would read the 39% of the state that the save touched. |
| Relaying while receiving | One hop of a first copy, 17 s at 1 Gbit/s, by arithmetic. |
| Drafts in memory | They write nothing. Saving the last of twelve wrote each page once. |

## In a real pool
Three hosts on one machine at a load of 52, with links of 1 Gbit/s and no limit on the disk. One job kept 2,000 MiB of noise in a mapped file and changed 5.0 MB for each save.
Its first checkpoint was saved 18 s after its capture. Each of the last six saves cost the three agents 0.75 to 1.04 CPU s together, and each holder wrote 6.3 MB. The runner's agent wrote nothing.
That leaves out the scrub, which is about 1 s on each holder every 25 minutes. The first copy cost 9 to 16 s on each host, against a roofline of 3 to 6.

## The wire
1 GiB of noise between two processes over TLS on loopback, paced to 1 Gbit/s. The variants ran side by side at a load of about 30. CPU seconds, median of three.

| Way | Sender | Receiver |
|---|--:|--:|
| Frames of 1 MiB in pieces of 256 KiB, as before | 4.8 | 4.9 |
| Each frame as one message | 3.7 | 3.4 |
| That, with the disk's work on the event loop | 3.5 | 3.3 |
| Frames of 1.9 MiB | 3.1 | 2.7 |
| **Frames of 2.9 MiB** | 2.8 | 2.4 |
| Frames of 3.9 MiB | 5.1 | 2.5 |
| Blocking TLS sockets on one thread, with no websocket | 2.6 | 2.7 |

The cost was waking threads and passing the interpreter's lock, once for each message. From 4 MiB on, the sender's buffers are mapped afresh each time.
We were about to build a second kind of connection for the last row, and had no need to. The roofline is about 1.6 s at each end, of which TLS is 1.2.

## Two senders
A list of slices, asked for in rounds, would serve any number of senders, but needs a round trip for each slice and does not suit a relay. A copy has two holders.
So one sends forwards and the other backwards, and they meet wherever their speeds bring them. A third would add nothing.

## Wrong guesses
- *A standby is worth its writes.* It spared a restore the writing of the job's directory. With that directory in memory, the copy can be read as quickly as the standby.
  A state too large for memory now pays that writing again, once for each restore.
- *Compaction only moves bytes.* A page that had rotted would get a sound sum at its new place. So its block is verified first.
- *A host that can send a checkpoint has it.* A former runner holds only a delta. The fault simulation found a controller that ordered a copy to such a host,
  took it to have arrived, and ordered it again for ever. The host would also have gone on offering the delta in place of the whole copy.
- *A relay cannot go round in a circle,* since it starts from a host that has the checkpoint. One seed in 2,500 had that host find its copy damaged, and be served by its own target.

## What is left
- A changed page still has its whole block read and hashed on each holder. [save-roofline.md](save-roofline.md) says why.
- After a restart there are no sums, so an aged copy is verified block by block: 7 to 9 s against 3 to 5 for a scrub, at a load of 150. No spinning disk was measured.
- A holder whose copy is damaged gets all of it again, and one with an older base gets whole blocks, [unless its sender has that base too](bulk-connection.md#a-holder-that-had-missed-the-drafts).
- A restore on a host that had no copy starts only once the copy is on its disk.
