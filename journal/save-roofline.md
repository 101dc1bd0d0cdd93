# The roofline of a save

## The problem
Jobs that compute lost 1.6 to 41% of their time with no fault at all. A save of 2,000 MiB with 5 MB changed cost its three hosts 4.3 CPU seconds.
Before rebuilding the path we wanted the least that each step can cost.

## Each step by itself
`python -m experiments.save_roofline`, on an AMD EPYC VM with ext4, at a load of 22 on 32 cores. Median of three runs over 512 MiB.

| Step | CPU s a GiB |
|---|--:|
| Read once; copy to memory that is in use | 0.06; 0.08 |
| **Copy to new memory** | 1.12 |
| GMAC of each 64 KiB; of each 4 KiB | 0.16; 0.58 |
| BLAKE3 of each 64 KiB; of each 4 KiB | 0.26; 1.00 |
| SHA-256 of each 4 KiB; CRC-32 of each 64 KiB | 1.04; 0.34 |
| zstd of noise and back, 1 MiB at a time | 1.95 |
| Overwrite a file and sync; the same past the cache | 0.23; 0.22 |
| Delete a file, write another and sync | 0.54 |
| Read from the cache, 1 MiB at a time; 4 KiB at a time | 0.08; 0.38 |
| Read past the cache, 1 MiB at a time; 64 KiB at a time | 0.24; 1.30 |
| Overwrite a file in memory; free one and fill another | 0.33; 1.27 |
| TLS on blocking sockets, both ends | 2.42 |
| A websocket over TLS on uvloop, both ends | 3.04 |

## What a save must cost
For 2,000 MiB and two holders, from those figures:

| CPU s | 5 MB changed, scattered | 60 MB, scattered | All of it |
|---|--:|--:|--:|
| One pass over the state | 0.31 | 0.31 | 0.31 |
| Holding what changed | 0.00 | 0.00 | 0.16 |
| Hashing the changed blocks, on three hosts | 0.06 | 0.56 | 1.52 |
| Reading the rest of those blocks, on two | 0.01 | 0.11 | 0 |
| TLS, on two hops | 0.02 | 0.27 | 9.45 |
| Writing and reading back, on two | 0.00 | 0.05 | 0.90, with nothing shared to read back |
| **In all** | **0.41** | **1.3** | **12.3** |

The first save takes 16.8 s on a link of 1 Gbit/s, and a disk of 200 MB/s keeps up with that. Relaying while receiving makes two hops cost one.

## What follows
- **The root hash stays.** A hash for each page would spare holders the rest of each changed block, which is 0.6 s in the middle column. But it would add
  4.3 s to the last, make the manifest sixteen times as long, and split a pool during its upgrade.
- **The websocket stays.** Bare TLS sockets would save a fifth of the wire's CPU, for a second way to connect. [Longer messages](page-log.md#the-wire) mattered more. Large transfers [later got one](bulk-connection.md) all the same.
- **Memory is reused, and files are overwritten.** A first touch costs four times as much as hashing the page.
- **Noise skips zstd.** We had found that zstd gives up on it quickly. It does, but its two new buffers for each frame do not come free.
- **Read-backs go in disk order,** in large pieces. Block by block they cost five times as much.
