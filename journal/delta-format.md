# The delta format

## The problem
Every job sends its state to two peers every few minutes. With 2,000 jobs and 15 minutes, each MB of delta costs the pool
4.4 MB/s. A checkpointing batch system that we measured sent 67.6 MB for a 64 MiB state in which 2.0 MB had changed. The aim was
2.1 MB for that, and on any pattern no more than rsync sends plus 1% of the state.

## Options
Measured with throwaway code before the product existed, as MB sent / CPU seconds, one run each. **a** to **f** are the 64 MiB
patterns of `drills/bench/datapath.py`, from an earlier generator; xz and sql are the memory of real VMs 30 s apart. Our rows
count neither I/O nor start-up, which flatters them against the tools.

| Method | a pages | b counters | c stencil | d SQLite | e insertion | xz | sql |
|---|---|---|---|---|---|---|---|
| rsync -z, 4 KiB blocks, in place | 2.1 / 0.10 | 13.6 / 0.27 | 61.6 / 0.64 | 6.8 / 0.54 | 67.2 / 0.56 | 36.9 / 2.7 | 10.2 / 1.3 |
| restic | 61.6 / 0.88 | 67.1 / 1.0 | 66.8 / 1.3 | 17.6 / 1.5 | 2.9 / 0.64 | 46.3 / 2.4 | 34.1 / 2.4 |
| xdelta3 | 2.0 / 1.4 | 0.08 / 0.28 | 48.2 / 24 | 0.21 / 0.33 | 0.0004 / 0.14 | 31.2 / 13 | 0.22 / 1.0 |
| zstd --patch-from | 2.0 / 0.19 | 0.30 / 0.22 | 61.4 / 0.47 | 0.24 / 0.25 | 0.007 / 0.22 | 34.5 / 2.4 | 0.31 / 1.9 |
| Content-defined chunks of 4 KiB | 4.8 / 0.10 | 25.1 / 0.10 | 61.9 / 0.16 | 6.7 / 0.14 | 0.009 / 0.09 | 38.0 / 0.64 | 9.3 / 0.55 |
| Changed pages | 2.0 / 0.01 | 13.4 / 0.02 | 61.4 / 0.13 | 5.7 / 0.06 | 67.1 / 0.06 | 37.3 / 0.32 | 8.3 / 0.24 |
| XOR | 2.0 / 0.01 | 0.05 / 0.01 | 49.3 / 0.12 | 0.18 / 0.02 | 67.1 / 0.07 | 53.2 / 0.31 | 3.0 / 0.09 |
| XOR and shuffle | 2.0 / 0.01 | 0.05 / 0.02 | 39.7 / 0.09 | 0.33 / 0.03 | 67.1 / 0.09 | 52.8 / 0.30 | 3.9 / 0.10 |
| The best of those three in each frame | 2.0 / 0.01 | 0.05 / 0.02 | 39.7 / 0.12 | 0.18 / 0.02 | 67.1 / 0.07 | 37.3 / 0.41 | 1.4 / 0.10 |

## The choice
Changed 4 KiB pages, with the encoding chosen for each frame on every 17th page. With 64 KiB as the unit, pattern a would dirty
17 MB in place of 2. That left two holes.

**Shifted data cost a full copy.** Content-defined chunks would have been a second way to name and store data, and
`--patch-from` needs both versions in memory. So a frame that compresses badly is probed instead. The first 32 bytes of each
replaced page of the base are fingerprinted, and four page-long stretches of the frame are looked up at every byte offset. On a
hit, the blocks around it become zstd's dictionary for that frame, if the result is smaller. This finds a shift of any distance,
across file names too, in bounded memory.

**A new file name cost a full copy.** Blocks are named by content, so a plain rename is free. A large file with a new name is
compared with the base's file that is nearest in size. A wrong guess lengthens the pause, and the probe still saves the bytes.

The manifest travels compressed against the base's, so 50,000 unchanged files cost almost nothing.

| MB on the wire, by the product | a | b | c | d | e | f | a, renamed | 50,000 files |
|---|---|---|---|---|---|---|---|---|
| Tidepool, both ways | 2.02 | 0.07 | 52.32 | 0.12 | 0.05 | 67.15 | 2.02 | 0.54 |
| rsync -z | 3.53 | 24.22 | 61.14 | 7.02 | 0.07 | 67.18 | 3.53 | 2.09 |
| zstd -1 --patch-from | 2.02 | 0.30 | 61.07 | 0.10 | 0.01 | 67.11 | 2.02 | 0.54 |

## Wrong guesses, and where it loses
- *XOR always wins.* It was 30 to 250 times smaller than plain pages on scattered small updates, and 1.4 to 2.3 times larger on
  the memory of xz and sort.
- *Pattern a is a fair test.* It flatters every design. On c and f only link budgets and longer intervals help.
- *The probe is free.* Looking up its fingerprints unsorted took a quarter of the time to seal pattern c. They are now sorted first.
- A changed block costs its 34-byte name whatever changed in it, which is why zstd wins on e. Sealing e takes over a second,
  more than half of it in zstd.
- A holder with another base than the delta's gets whole 64 KiB blocks, so scattered changes cost it up to 16 times their size.
- A new copy of a file that is also new in the same version is sent twice.
