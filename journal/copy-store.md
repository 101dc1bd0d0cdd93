# The copy store

## The problem
A holder keeps the saved checkpoint, perhaps the next one, and perhaps a stale instance's. The ledger may tell it to drop any
of them first, power may fail at any step, and a restore or a relay may be reading meanwhile. The runner needs the last saved
state in a form that it can compare with in 15 ms for 64 MiB, and 250 ms for 2 GiB.

## The layout
These options were weighed by argument. Only the last was built.

| Option | Against it |
|---|---|
| A whole directory for each version | ext4 has no reflinks, and copying 2 GiB took 0.6 s before any sync. |
| A base directory, with overlays folded into it in place | The fold rewrites the only copy, so it needs a redo log and must wait for readers. Two children of one base, or a version dropped from the middle, are special cases. |
| Whole 64 KiB blocks, copied on write | No fold at all, but 2 MB of scattered change writes 17 MB on each of three hosts. |
| Pages copied on write | Simple and safe, but in time every page is somewhere else, and the pause becomes one read for each. |
| **Pages copied on write, and folded back home** | Each loose page is written twice, and the table takes 0.1% of the state. |

The fold only writes to slots that nothing claims, so it is an ordinary copy-on-write step. It needs no log and no recovery
code, it can be skipped, and no version depends on another. A reader pins a version by claiming its slots.

## The pause
Earlier measurements, for 3% of pages changed, in ms:

| Method | 64 MiB | 2 GiB, 1 thread | 2 GiB, 4 threads |
|---|---|---|---|
| Copy the file | 21-25 | 604-679 | 675-782 |
| numpy, with pread | 9-15 | 278-297 | 180-217 |
| numpy, with a new mapping | 7-17 | 310-336 | 174-192 |
| C, with pread | 11-12 | 305-350 | 162-175 |
| BLAKE3 for each page | 44-58 | 1,587-1,638 | 5,268-6,671 |

So the pause compares with numpy, and hashing comes afterwards. Changed pages go straight to free slots, unsynced, which bounds
memory with no spill file.

## Wrong guesses
- *Comparing pages needs a native module.* C was at best 1.5 times faster.
- *Four threads would do in the product what they did in the trial.* The first capture took 57 ms for 64 MiB on four threads
  and 24 ms on one. Each small numpy call handed over the interpreter's lock, and waking a thread cost more than the call. Now
  two threads only compare, 3.75 MiB at a time, and one thread then reads the changed pages again and stores them: 13 ms.
  Verifying went the same way, at 21 ms on one thread and 52 ms on four, so it uses one.
- *Comparing pages as 4,096-byte strings would be one `memcmp` each.* numpy took 11 times as long as with 64-bit words.
- *A damaged base can only make a capture larger,* since content is compared. But a page that the disk lost reads as zeros, and
  if the job has zeroed it too it looks unchanged and inherits the old hash. Stored zeros now always count as changed.

## What is left
- This pause missed its aim for large states. [pause.md](pause.md) tells how it was shortened.
- 50,000 small files pause a job for about a second, because each one is opened and read. Trusting times would be quick, and wrong
  for a write through `mmap`.
- Manifests and tables are held whole in memory, which passes 256 MiB somewhere below 16 GiB of state. Paging them would lift that.
- A holder hashes the blocks that changed and trusts the rest from its last full read. Rot in between is found by a scrub or a
  restore, and never reaches a job.
