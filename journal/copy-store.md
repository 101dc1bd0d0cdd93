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

## Memory
Sealing a state with the blocks of 16 GiB peaked at 320 MiB. Most of it was temporaries the size of a whole table, such as numpy widening
every slot to 64 bits in order to index with it.

| Option | Against it |
|---|---|
| A compact table: a home and a mask, with exceptions | Scattered changes make nearly every row an exception, and the names still grow. |
| Sealing in another process | It only moves the memory. |
| Tables read with `pread`, a row at a time | Every use of a table in the capture, the codec and the fold would have to change. |
| **Tables in mapped files, worked on in spans and shed** | A disk error under a mapping ends the agent, as one in swap would. |

Only tables of 4 MiB or more are mapped, so ordinary jobs never are. zstd needs a whole dictionary in memory, so a manifest over 12 MiB is
sent without one. [The data path](figures-before-0.5.0.md#memory) has the figures. A wrong guess: that tmpfs would be a quick place to measure
this. A mapped hole there is a real page, and a sparse 64 GiB took 72 GB.

### Very many files
249,000 files took 400 MiB, all of it objects: an entry for each file in the base and again in the capture, a dictionary of the base's
names, and the sweepers' listings, unmarshalled all at once. Entries now stay as msgpack and are decoded as they are used, the base's names
are a sorted array of hashes, and listings sort as bytes. That gave 201 MiB. It was a wrong guess that this was enough: with names of 190 bytes
a seal took 311, until a capture's entries were spilled too and the manifest was joined from pieces. Root hashes are the same as before.

### Both limits at once
With 48 GiB and 249,000 files an agent reached 277 MiB, and its sweepers 1,130. A thread that sampled resident memory and each worker's
line every 4 ms showed where.

| What held it | Now |
|---|---|
| Each sweeper had every tag in a Python set, at about 100 bytes each. | One table in shared memory, bucketed by a tag's first two bytes and searched with `find`. |
| Each listed a whole folder before taking its share. | They list 256 entries at a time. |
| Turning tags into blocks made a dozen arrays of 8 MB. | It goes span by span. A first capture fell from 258 MiB to 178. |
| msgpack copied 35 MB of hashes, once for the manifest and again for each offer. | Long strings of bytes are joined in a mapped file. The bytes are the same. |
| Freed arrays stayed in the heap, as glibc raises its threshold for mapping to fit them. | A fixed threshold, and a trim each second while there are mapped tables. |

It was a wrong guess that the first three would do: a second seal still took 286 MiB. Pauses at 64 MiB and with 50,000 files were 9 to 14
and 156 ms afterwards, against 9 to 11 and 148, in one busy run each. The lookup was not timed apart.

### A table that loses a page
We took a lost page to end in a hash mismatch. A test that zeroes each kind of table at each stage showed otherwise: a capture's
zeroed slots read as holes, and are then hashed as such, so the save was wrong and verified.

| Option | Against it |
|---|---|
| A checksum for each page of a table | Tables are changed in place, by numpy, in dozens of places. |
| Syncing each table | It writes what is mostly deleted within seconds, and waits for the disk in a pause. |
| Refusing all work after one failure | The host would vouch for copies that it could not deliver. |
| **Asking the kernel for failed write-backs before anything takes effect** | It trusts the disk to report them. |

On a loop device that had run out of room the report came, even after the table had gone. Reading such a table ended the process with SIGBUS.

## What is left
- This pause missed its aim for large states. [pause.md](pause.md) tells how it was shortened.
- 50,000 small files pause a job for about a second, because each one is opened and read. Trusting times would be quick, and wrong
  for a write through `mmap`.
- Entries are still held in memory, at about 1.3 KiB a file in a capture.
- A holder hashes the blocks that changed and trusts the rest from its last full read. Rot in between is found by a scrub or a
  restore, and never reaches a job.
