# Where a save's CPU goes

## The problem
With [pages packed once](packed-frames.md), a save of real programs still took 7.9 to 15 CPU s a GB on three hosts. The target is 6, and half of the best peer's.

## Every second
Real: single saves of `drills.bench.real_programs`, sampled by `perf` at 1 kHz on four cores of an EPYC VM at a load of 25 to 80. Cells are CPU s on all three hosts, before and after. *(k)* is system time, and the rest is mostly user time.
PyTorch has 1.36 GB, of which 1.10 changed and packed to 0.91. Its least is from each step by itself, as the benchmark's roofline times them. The last figures of Java and minimap2 also have [the skipping of unwritten pages](pause-by-shape.md).

| Step | Process | PyTorch | Its least | Java, after | minimap2 |
|---|---|--:|--:|--:|--:|
| The dump, its checks and the rehearsal | Sandbox | 0.49; 0.61 | | 0.21 | 0.20; 0.26 |
| Reading the job *(k)* | Runner | 0.29; 0.32 | 0.32 | 0.14 | 0.26; 0.01 |
| Naming blocks with BLAKE3 | Runner | 0.17; 0.16 | 0.12 | 0.06 | |
| Holding pages | Runner | 0.06; 0.04 | 0.09 | 0.02 | |
| Packing, unpacking and comparing | Runner | 1.20; 0.93 | 0.6, which libzstd takes | 0.82 | 0.08; 0.08 |
| Searching for moved data | Runner | 0.14; 0.08 | 0 | 0.02 | |
| Fingerprints, digests and sums | All | 0.91; 0.30 | 0.08 | 0.07 | 0.09; 0.06 |
| The cipher, four times | All | 0.63; 0.54 | 0.20 | 0.04 | |
| Two hops *(k)* | All | 0.94; 0.77 | 0.62 | 0.06 | |
| Writes *(k)* | Holders | 0.46; 0.42 | 0.09, past the cache | 0.04 | |
| Reading back copies, software and data *(k)* | All | 0.10; 0.06 | | 0.06 | 0.10; 0.13 |
| Page faults *(k)* | All | 0.09; 0.29 | 0 | 0.05 | 0.05; 0.06 |
| **Python and numpy** | All | **2.82; 0.98** | 0 | 0.32 | 0.30; 0.30 |
| The rest: waking, `stat`, the allocator | All | 1.17; 0.64 | 0 | 0.08 | 0.21; 0.23 |
| **In all** | | **9.47; 6.14** | 2.1 | 1.99 | 1.29; 1.13 |
| The runner with its sandbox | | 5.19; 3.57 | | 1.61 | 0.93; 0.81 |
| The holder that relays | | 2.54; 1.55 | | 0.21 | 0.17; 0.16 |
| The last holder | | 1.70; 0.99 | | 0.17 | 0.18; 0.15 |

Python was probably slow because it was cold. Each pass over a payload empties the core's cache, and a paced thread sleeps between frames. A numpy call that takes 1 µs in a loop took 10 to 30 here, under a profiler.
So fewer frames and fewer wakes count for more than quicker code.

## Each change
Real code with no pool: `python -m experiments.save_replay`, on 410 MB made of each program's pages, all changed. Each row adds to the one above. Cells are CPU s a GB on three hosts: the median of five runs in turn, and the range.
The load was 33 to 65, so **a step of under 0.5 is within the noise.** The bytes that are sent are exact.

| | Java | PyTorch | minimap2 | Stencil |
|---|--:|--:|--:|--:|
| Before packs, at 422b33da's parent | 6.9 (6.3 to 7.2) | 6.0 (5.8 to 6.4) | 9.7 (8.6 to 11.2) | 4.8 (4.8 to 5.6) |
| Holders keep packs, of zstd only | 6.2 (5.6 to 6.5) | 6.9 (6.1 to 7.0) | 7.5 (6.7 to 8.1) | 5.7 (5.4 to 6.6) |
| Planes and differences | 5.4 (4.6 to 6.5) | 6.0 (5.4 to 6.4) | 5.8 (5.3 to 7.0) | 6.2 (5.3 to 6.6) |
| The start of this work, with the same path | 5.6 (4.7 to 5.9) | 6.2 (5.6 to 7.3) | 6.0 (4.7 to 7.2) | 5.8 (4.9 to 7.2) |
| One native call from held pages to packs, with an NH digest | 4.8 (4.4 to 5.1) | 5.4 (5.0 to 6.4) | 5.2 (4.8 to 5.9) | 4.6 (4.4 to 5.6) |
| Differences by their width, and fewer trials | 4.9 (4.1 to 5.0) | 5.0 (4.9 to 6.3) | 5.1 (4.0 to 5.3) | 4.1 (3.7 to 4.7) |
| Fewer calls for a frame on holders | 4.3 (3.8 to 4.9) | 4.7 (4.6 to 5.2) | 5.0 (4.3 to 5.5) | 3.9 (3.3 to 4.6) |
| One wake for 2 MiB | 4.8 (4.3 to 5.0) | 4.4 (4.0 to 5.2) | 4.6 (4.5 to 5.0) | 3.6 (3.3 to 3.9) |
| Frames of 8 MiB | 4.2 (4.0 to 4.7) | 4.6 (4.2 to 5.2) | 4.5 (4.3 to 5.3) | 3.5 (3.2 to 3.9) |
| Buffers that are used again | 4.4 (4.0 to 4.8) | 4.0 (3.7 to 4.6) | 4.6 (4.0 to 5.2) | 3.0 (2.6 to 3.3) |
| Payloads kept only for a relay, thinner samples, confirmed probes, sends of 512 KiB | 3.8 (3.4 to 4.0) | 4.2 (3.7 to 4.9) | 4.1 (4.0 to 4.4) | 3.0 (2.8 to 3.6) |
| Sent, %: before packs; with planes; now | 20.9; 21.6; 21.7 | 78.8; 67.5; 67.5 | 36.1; 32.7; 32.9 | 97.8; 62.9; 61.4 |

**Packing alone spared no CPU for floats.** It cost the stencil 1.4 s more, for a third fewer bytes. It spared the others 1.5 and 3.9 s.

The replay leaves out the check of mounted software. That walked the tree twice and parsed its index at each capture. It is now one walk, whose hash is compared with the last that was right: 0.12 s for PyTorch's 23,450 names. The runner's Python and `stat` fell by about 1 s with it and the long frames together.

With 0.5.1's own modules as the runner, the relay or the last holder, a first copy and a delta of 205 MB came back exactly on both holders. That was over real sockets, and with no pool.

## Choices

| Question | Chosen | Against the others |
|---|---|---|
| A pack's digest | NH under a known key, which the capture has already | BLAKE3 took 0.27 to 0.33 s a packed GB on each host. Its strength bought nothing, as the seal has no key and a restore checks the manifest's BLAKE3. XXH3 would be a new dependency. |
| The runner's check | The unpacked pages' fingerprints, against those from the pause | It replaces a copy, a fingerprint and a comparison, and covers rot in held pages too. The digest is made first, so no fault falls between the two. |
| Second differences | Sixteen at a time, in as many bits as the largest | With planes and Huffman codes, packing and checking took 1.09 s a GB and left 61.6%. Now it is 0.59 and 60.2%. |
| Long frames | Up to 8 MiB packed, and a 32nd of the delta | A relay passes a frame on only when it is whole, so small deltas on thin links keep short ones. So do XOR, patches and hosts of 0.5.1. |
| Sending | 512 KiB at a time | Both ends took 0.95 s a GB with 256 KiB, 0.81 with 512, 0.78 with 1 MiB and 0.90 with 4. |
| zstd for heaps | Level 1, as before | Longer matches spared Java 8% and minimap2 nothing. Skipping spared 30% of the CPU, for 17% more bytes. |

## Wrong guesses
- *Long frames are simply cheaper.* Beyond 4 MiB the allocator maps each buffer anew, and the faults took back all of the gain: 0.8 to 1.4 s of the stencil's save.
- *The check of mounted data is most of minimap2's save.* It is 0.1 s. The rest has no peak.
- *A receiver can wait a second for its low-water mark.* With a mark of 2 MiB, a second's measurement of a slow link could have seen no bytes at all. It now looks every 50 ms.
- *Heaps are worth searching for moved data.* Their anchors hit everywhere. A probe must now find a whole page by its fingerprint.

## What stands in the way
[On a quiet machine](real-programs-benchmark.md#after-the-work-on-each-step), with eight cases at once, only the stencil meets both targets.

- **Java:** libzstd is two fifths of a save, and a quarter of that is the runner's check. Costs that do not follow what changed are another third.
- **PyTorch:** it packs only to 83%, so the wire and the disk take 1.7 s of 6.1. Writing past the cache would spare 0.3, and [slow a restore](bulk-connection.md).
- **minimap2:** 0.26 s is the sandbox's, and each holder reads back 450 MB and goes over its tables, for 0.15.
- **The agent's peak** comes in the first pause, which holds the whole job. For Java it held 1,087 MiB, probably with the host's libraries, beside 130 MiB of the agent's own, against a job of 1,000. So 1.1 is out of reach for a job of 1 GB, and 0.2 for any, unless pages are packed or sent before that pause. That is not built.
- A first copy, a repair and the saving of a draft still go in short frames. They were not timed.
