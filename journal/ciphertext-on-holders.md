# Ciphertext on holders

**The problem.** Copies now hold jobs' memory, which a desktop's administrator can read. A prototype in which the runner encrypts once, and holders only hash and keep what comes, took 1.7 CPU seconds a GB of noise.

**Method.** `python -m experiments.ciphertext`, once, on three cores of a busy machine. It takes two states of a real program, ten seconds apart, and saves them in turn to two holders. Every copy was restored and compared.
Ciphertext does not compress, so the runner compresses first: a block's changed pages together, or each page alone. That path has no manifest, handshake, pacing, reading back or compaction, so its figures are a floor. The product's include all but the last.

Each cell is CPU seconds on three hosts; MB on one hop; MB that one holder writes.

| Program | Memory; changed, MB | **The product** | Ciphertext, by blocks | By pages |
|---|--:|--:|--:|--:|
| stockfish | 87; 36 | 0.52; 19.0; 36.6 | 0.24; 19.2; 19.2 | 0.34; 20.9; 20.9 |
| bwa | 74; 75 | 0.47; 14.7; 76.1 | 0.20; 15.7; 15.7 | 0.43; 17.8; 17.8 |
| ffmpeg | 167; 158 | 1.52; 47.4; 158.2 | 0.66; 47.7; 47.7 | 1.38; 53.4; 53.4 |
| fasttree | 52; 31 | 0.50; 4.0; 31.1 | 0.11; 4.0; 4.0 | 0.18; 4.5; 4.5 |
| minimap2 | 86; 79 | 0.80; 24.9; 85.3 | 0.42; 25.1; 25.1 | 0.73; 27.2; 27.2 |
| r-parallel | 182; 63 | 1.24; 9.4; 63.3 | 0.31; 12.9; 12.9 | 0.56; 15.9; 15.9 |
| sort-xz | 100; 96 | 1.01; 37.7; 101.3 | 0.50; 37.1; 37.1 | 0.93; 39.5; 39.5 |
| z3 | 14; 13 | 0.35; 4.6; 12.3 | 0.06; 4.8; 4.8 | 0.11; 5.1; 5.1 |
| java | 1289; 1270 | 7.27; 588.5; 1271.1 | 5.43; 594.9; 594.9 | 9.70; 666.2; 666.2 |

**Ciphertext won on CPU and on writes, and tied on the wire.** Without Java, its floor by blocks took 39% of the product's CPU, sent 3% more and wrote 30% as much. By pages it took 73%, sent 14% more and wrote 33%. For Java, where fixed costs matter least, those shares of the CPU were 75% and 133%.

**We kept the product's path all the same,** for these reasons.

- A holder cannot split a unit that it cannot open. So with units of a block, one live page keeps the other fifteen on the disk, until the runner sends them again. Only units of a page can be compacted as today, and they keep about a quarter of a gain in CPU, before any bookkeeping.
- XOR goes. That is nothing for these programs, but a VM sends five to seven times as much, and SQLite thirty.
- No host of 0.4.0 could hold such a copy, so both stores would have to be kept.
- Someone must keep each job's key, and a lost key loses every copy. Fetches and exports would all need it.

**What we had wrong.** We expected the gain to come from encrypting once. But AES is about a tenth of the product's CPU. The smaller writes, and much of the CPU, come from holders that never decompress.
That needs no key. **Keeping pages compressed on holders' disks and in their drafts is the next thing to build:** disks bind first, and it would write a third as much.

Holders' administrators can still read copies.
