# From a pause to a commit

## The problem
In the simulated pool a job that rewrites 2 GB took 110 s from its pause to its commit, and work is at risk all that time. Sealing
cost 11.5 s for each changed GB before the first byte could leave.

## Where sealing went
A profile of 1 GiB with 65% of its pages replaced by random bytes, on a busy machine:

| | Before, s | After, s |
|---|--:|--:|
| Writing the delta file: a second copy of pages that the store already had | 1.7 | 0 |
| Looking for shifted data | 1.8 | 0 |
| Hashing: the new blocks twice, and the base twice | 0.6 | 0.1 on each of two threads |
| Waiting for the sync | 0.4 | overlapped |
| zstd | 0.13 | 0.04 |
| **The whole seal** | **6.3** | **0.85** |

With 1.3%, 10% and all of the pages changed, 0.42, 2.1 and 3.8 s became 0.13, 0.53 and 1.2 s. The bytes sent were the same to within 10.

- A frame whose sample will not compress is only *outlined*: which pages, of which blocks. The sender reads them when their turn comes.
  Holders keep outlines too, so nobody writes a plain delta twice.
- Moved data changes every page in its way, so only frames with wholly changed blocks are probed. A sieve on the fingerprints' top bits
  spares nearly all the searching, and after eight misses a frame gets one probe in place of four.
- The disk is told to start writing when the seal starts, and every 32 MiB on a receiver.
- For moved data, filling zstd's match table took 16 ms a frame. With 2^18 entries in place of 2^20 it took 4, and with 2^16 half the matches were
  lost. With that and two threads, sealing a shifted 2,000 MiB went from 19.4 s to 12.0, and the stencil from 12.6 s to 7.5.

## Wrong guesses
- *The codec was the cost.* zstd was 2% of it. It gives up on random bytes very quickly.
- *A holder verifies after it has received.* The simulator charged for that, but each frame was always hashed on arrival. What came
  afterwards was the sync. The receiver did hash its base's blocks as well, which the check of the result makes needless.
- *Encode nothing until it is sent.* That would also hide the encoding of compressible state behind the network. But each relay would encode
  again, and a delta's size, which the controller rations by, would be a guess. Not built.

## Relaying while receiving: not built
It would take one hop, 16 s at 1 Gbit/s, off the saves of a quarter of the jobs. At a hazard of 5 to 6% an hour that is 0.006 to 0.01
points of lost time, by arithmetic and not by simulation. Against it, a save would need four links free at once, and two grants tied together.

## A push is bounded by its order
`Transfer.size` was only a forecast, so a push granted as a small delta could be any size. A strict bound would stop honest jobs saving: a first
copy's size comes from a sample, and a holder that has lost its base needs whole blocks. So the receiver breaks off at a quarter over,
keeps what came, and names a true bound for the rest. It checks before each frame and not after, or an order smaller than one frame could never advance.
