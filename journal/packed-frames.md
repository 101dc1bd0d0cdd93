# Packing a page once

## The problem
On real programs a save cost 10 to 14 CPU s for each GB changed, against a roofline of 2.6 to 4.6 ([the benchmark](real-programs-benchmark.md)).
The runner compressed each frame, and each holder unpacked it, hashed the pages and wrote them plain: up to 5.6 times what it received.
zstd found next to nothing in floats, at 2 s a GB. And the runner kept the old state whenever XOR saved 1% of it, so an agent grew to three times its job (9203).

## The store
| Option | Against it |
|---|---|
| A file for each frame, named by its hash | A second store beside the old one, with its own claims, drafts and proofs against power cuts. |
| Each pack begins on a 4 KiB slot | Half a slot wasted for each: 9% for Java's packs, by arithmetic, and far more for scattered pages. |
| Noise stays as bare pages, and only the rest is packed | It frees dead noise page by page. But it keeps two ways of writing, and the holder's file of parts. |
| **Packs end to end in the same log, and a 64-bit address for each page** | A dead page stays until its pack dies or is packed again. |

A bare page of an earlier format is an address of length 0. So old stores need four lines in the record's reader, and old peers one function that unpacks a frame for them.

A pack has at most 32 pages, since it must lie in one run of free slots, and a lone zone has only 256. It stays within 16 blocks. Without that, a pack of changes that fall on 1% of the pages
would reach over 13 MB, and a restore, which reads 2 MB at a time, would unpack it seven times.

Dead pages in live packs cannot be punched out. Changes that fall anywhere could so have filled a small disk for good, long before compaction's limit of 2.25. So they are also squeezed out once they take more than the room that is left.
Zones seldom end where a pack does, which raised the most space in the model of random changes from under 2.6 times the state to 2.63.

## What a holder can vouch for
The manifest names plain blocks, and a holder that does not unpack cannot check them.

| Option | Against it |
|---|---|
| Holders unpack and hash | 0.7 to 1.3 s a GB on each. That alone misses the target for Java. |
| The root covers the packs' digests | Nothing could be sent until all was packed, and hosts of 0.5.1 could not read the manifest. |
| Each pack carries its pages' parts | 32 bytes a page is 5% of Java's packs, and a part changes when another page of its block becomes zeros. |
| Each sender puts a checksum on its frames | It would prove only what the cipher does. A holder's wrong table would spread with a good checksum. |
| **The runner seals each frame, and a frame with no seal is unpacked** | A repair costs the receiver an unpacking. The seal has no key, so it stops faults and not a lying administrator. |

A relay that has fallen behind reads its packs again, and keeps the seal only if the frame comes out as it was.
Holders used to be the only check of the names that a runner takes over from one capture to the next. The runner now checks its last manifest against its root, and the parts that it kept against that manifest.

An XOR or a patch is resolved at once: the holder rebuilds the blocks, checks them and packs them. Chains of XOR frames would have kept the writes at what is received, but a restore would follow each chain, and no base could be dropped.
So XOR costs each holder a packing, and is used only where it halves the bytes. A first capture no longer gets the benefit of the doubt, so a large VM's first three saves go without it.

## The codecs
Real: a twelfth of each program's pages, of those that changed in 10 s, or of all for minimap2. One thread of a busy 2.8 GHz Xeon, the best of three to five. Bytes left in %; CPU s a GB.

| | Java | PyTorch | minimap2 | Stencil |
|---|--:|--:|--:|--:|
| The codec that the trial picks | zstd | Planes | Planes | Differences |
| Left, with zstd at level 1 | 17.1 | 83.4 | 33.5 | 69.4 |
| At level -1; -3 | 18.2; 20.9 | The same | The same | The same |
| XOR and zstd, on the first 16 MB | 43.7 | 90.9 | | 87.2 |
| Packing | 2.0 to 2.6 | 1.0 to 1.3 | 2.1 to 2.9 | 1.3 to 1.4 |
| Its digest | 0.2 | 0.4 to 0.5 | 0.3 | 0.4 |
| Unpacking and comparing | 1.0 to 1.1 | 0.6 to 0.8 | 1.3 to 1.6 | 0.8 to 0.9 |

Level -3 spared Java a fifth of the CPU for a fifth more bytes. Links cost more lost time than CPU does, so level 1 stayed.
The planes are made by four riffles of 16-byte vectors, so one path serves every x86_64 CPU. The loop calls the libzstd inside the package `zstandard`: the system's would be a new demand on every host, and its headers on every build.

## On a pool
Real, by `drills.bench.real_programs`, on two or four cores of that Xeon at a load of 30 to 100. The releases did not alternate, and 0.5.1 had the lower load. The later runs also have [a new pause](pause-by-shape.md).
Cells are ranges over one or two runs of two saves: 0.5.1, then now.

| | Java | PyTorch | minimap2 | Stencil |
|---|--:|--:|--:|--:|
| CPU s for each GB changed | 16.5 to 19.8; 11.2 to 13.0 | 18.9 to 20.5; 12.4 to 16.3 | | 17.7 to 22.5; 12.7 to 13.9 |
| Roofline | 3.6 to 4.7 | 3.9 to 4.8 | | 4.1 to 4.3 |
| CPU s of a save | | | 2.9 to 3.2; 2.4 to 4.1 | |
| MB that a holder receives | 75; 65 to 76 | 944; 905 to 918 | 4.1; 3.5 | 804; 713 |
| Its writes, over that | 5.6; 1.01 | 1.19; 1.03 | 4.9; 1.13 to 1.18 | 1.32; 1.02 |
| The agent's peak, over the job | 1.92; 1.10 to 1.14 | 3.05; 1.17 to 1.18 | 2.16; 1.13, and 0.15 after its first save | 2.81; 1.12 |

**The targets for CPU are missed.** Beside Java's 12.1 s, CRIU with borg took 11.2, and with tar 12.4. The changes were [later timed one by one](cost-of-a-save.md#each-change).
The simulator charges these figures times 0.72, which is what brings 0.5.1's to those that it was fitted to.

A profile of one save of the stencil, 1.02 GB, has no peak. CPU s:

| | Runner | First holder | Second |
|---|--:|--:|--:|
| libzstd and our C | 3.1 | 0.2 | 0.2 |
| The kernel | 1.1 | 1.2 | 0.7 |
| Python and numpy | 1.3 | 1.4 | 1.2 |
| The cipher and BLAKE3 | 0.6 | 0.9 | 0.5 |
| libc, mostly copying | 0.7 | 0.2 | 0.1 |

We had guessed that Python's share of a frame of 3 MB would not count. It is 3.5 ms on a holder, and 3.9 s of the 13.5 in all. [Longer frames and one native call for each](cost-of-a-save.md) came next, with a cheaper digest and another codec for differences.
Of minimap2's 2.7 s on its runner, the scan took 0.6. About 1.2 went on reading and comparing. We suspected the check of its mounted data, which later proved to take 0.1.

Stores and transfers of 0.5.1 were tried against this code in four mixes of runner, relay and second holder, with drafts, XOR and an upgrade midway. Every restore was exact. That was with each release's own modules, and no whole pool.

## What is left
- A first capture holds the whole job, so an agent's peak over its life is about 1.1 times the job even where little changes later.
- Each save writes its whole record, about 0.06% of the state. That is probably most of the excess in minimap2's writes.
- Pages that spill are packed a block at a time in the pause, and again when they are sent. They still go to the disk ([2570](bugs/2570-captures-spill-to-disk.md)), and the kernel still writes back a job's own mapped files ([3090](bugs/3090-directories-on-the-disk-wear-it-out.md)).
- A runner that sends one capture to two hosts itself packs it twice.
