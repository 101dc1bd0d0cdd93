# Hashing only the pages that changed

**The problem.** A block of 64 KiB is named by its BLAKE3 hash. With 150 of 2,000 MiB changed in scattered pages, seven blocks in ten had changed. So three hosts each read and hashed nine times what was sent.

## Options

| Option | Why not |
|---|---|
| A new manifest, with a hash for each page | Hosts of 0.4.0 could hold no such copy, and every stored one would need a second path. |
| The sender proves the unchanged pages' hashes | About 160 bytes for a lone page, which is an eighth of a compressed one, and links bind before CPU. A draft that is saved later has no sender. |
| Hash while reading back, which reads everything anyway | It keeps nothing, but costs each holder 0.3 to 0.6 s for 2,000 MiB, by calculation. |
| BLAKE3's Rust crate, which gives inner nodes | Every host's build would need Rust, and it takes one page at a time, which fills a quarter of a vector. |
| **Keep each page's node of the tree, from our own vector code** | Chosen. The names stay, so nothing stored or sent has changed. |

We had said that we write no cryptography. This is 200 lines with no secret in them, and its output is compared with the library's by the tests and by every restore.
In the cache it takes 0.13 to 0.15 s a GB with AVX-512, like the library, and 0.3 with AVX2. GCC and Zig's clang give the same hashes.

- **A runner** hashes in the pause, while the page is in its cache. It keeps the nodes only of blocks that have changed in part, in at most 64 MiB. It no longer holds unchanged pages to hash them later, so that code and 72 MiB of scratch space went.
- **A holder** keeps 32 bytes a page in an unnamed file. A wrong node gives a wrong hash, and the block is then read whole, so that file needs no care. Reading back still finds rot.
- A frame may now have 816 blocks, and not 64. A receiver says whether it takes those. During an upgrade, a new holder passes a long XOR frame to an old one as plain pages.

## Each change alone

`python -m drills.bench.hops --crowded`, on a VM of 32 cores that ran up to a dozen benchmarks at once. Each row adds to the one above. CPU seconds on all hosts, in three runs; a draft's ran out of time in some.

| | Save 75 of 1,000 MiB | Draft of that | Save all of 500, for each GB | Draft of that |
|---|--:|--:|--:|--:|
| Before | 3.32; 3.43; 3.67 | | 8.05; 7.86; 8.99 | 4.65 |
| [Long records](long-records.md) | 3.32; 3.64; 3.21 | 1.45 | 6.81; 6.59; 6.68 | 4.07 |
| The runner hashes changed pages | 3.07; 3.39; 2.95 | 0.82; 0.87 | 6.41; 6.55; 6.69 | 3.73; 3.76 |
| Holders too, and long frames | 2.05; 1.80; 1.93 | 0.72; 0.79 | 6.87; 6.84; 7.03 | 3.66; 3.70 |
| `process_vm_readv` | 1.82; 1.71; 2.02 | 0.63; 0.63 | 6.70; 6.23; 7.26 | 3.76; 3.87 |
| Huge pages for reading back; deltas past the cache; less searching | 1.68; 1.60; 1.69 | 0.58; 0.65; 0.63 | 6.88; 6.56; 7.23 | 3.48 |

**The prices.** Where everything changes, holders pay about 4% more for nodes that they never use, and on one core the pause grew from 0.20 to 0.36 s, since hashing moved into it. For scattered changes it fell from 0.8 to 0.4 s. Holders write 0.8% more.

Three smaller changes, on a busy machine:

| Change | Before | After |
|---|--:|--:|
| Finding the pages of 2,000 MiB, if the job's other processes share next to none | 115 ms | 24 ms |
| The search for moved data rests after a patch that saves under a quarter. A save of ffmpeg's memory, to one holder | 1.2 to 1.5 s | 0.9 to 1.1 s |
| The same for R's, which then sends 0.6% more | 0.50 to 0.65 s | 0.41 to 0.50 s |

`process_vm_readv` does give a process its own copy of each shared page that it reads, as we had feared. So those are still read from `/proc`, and a test holds us to that.

## Old against new

`python -m drills.bench.saves` on real pools, e6ae0a1 and the new code in turn. CPU seconds on three agents.

| | Where | e6ae0a1 | 5241a85f or later | Target |
|---|---|--:|--:|--:|
| 5 of 2,000 MiB | That VM | 1.55; 2.00; 1.73 | 1.37; 1.22; 1.29 | 1 |
| 150 of 2,000 MiB | That VM | Ran out of time; 5.63; 6.67 | 3.00; 2.70; 2.89 | 1.5 |
| Each GB, of 1,000 MiB | That VM | Ran out of time; 7.5; 7.8 | 7.6; 6.5; 7.5 | 2.5 |
| Each GB, of 500 MiB | Three cores of a busy machine with AVX-512 | 6.7; 6.6; 8.5 | 4.8; 4.4; 4.2 | 2.5 |

The third row shows no gain. We had put too much on that VM: its disk was so busy that jobs waited seconds to write a line, and the new code had the heavier neighbours. Its hashing also ran at the speed of AVX2, though we did not record its CPU. A run with nothing beside it is still owed.

The 9.0 s that [we could not explain](cpu-for-each-gigabyte.md) was probably more than one capture. That benchmark kept the budget for writes, so drafts could fall between its saves. It now lifts the budget and counts captures.
With none between, the same code took 5.3 to 7.1 s on a busy machine, and the new takes 1.9 to 2.2.

## Why the targets are missed

| What is left | CPU s | What would end it |
|---|--:|---|
| The scan of a snapshot | 0.27 for each GB of state | Tracking writes. Our kernel has no soft-dirty bits. `userfaultfd` costs the job 0.37 s a GB that it changes, splits its huge pages, and misses what devices write. |
| Reading back, on two holders | 0.38 likewise | Only a weaker rule 4. No fact says that a disk has not rotted. Drafts do not pay it. |
| Two hops | 2.3 for each GB changed | Little: plain TCP is 1.6 of it. |
| BLAKE3 on three hosts | 0.6, or 1 with AVX2 | A weaker hash on holders, as the prototype has. |
| The interpreter and numpy | A third of all | A transfer that is all in C. The time is spread over many lines. |

So 2.5 s a GB is below the sum of the hops and the hashes on these machines. Real programs' pages also pay zstd, about 2 to 3 s a GB on the runner and 1 on each holder, which spares two thirds of the bytes.

**Memory did not fall.** With the tables of 8 GiB, `drills.bench.footprint` peaks at 339 MiB, where it had 321. Long frames and the larger buffer for reading back are the likely cause.
