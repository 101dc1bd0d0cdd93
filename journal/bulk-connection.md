# Less CPU for each byte moved

## The problem
On a host that lends every core, each CPU second of saving is a job's second. A save of 2,000 MiB that had all changed cost its three agents 30 s, against [a roofline](save-roofline.md) of 12, or 7.4 with the wire at its least.
A profile of a real pool showed that encryption was only 12% of that. New pages were 18%, copies 14%, the interpreter 13%, and waking threads 5%.

## What each change gains
`python -m drills.bench.saves --smaller 4 --saves 7`, so a state of 500 MiB. CPU seconds a save on all three agents. The four pools ran side by side on four cores, at a load of 70 to 100, which inflates every figure.

| | All changed | 112 MiB, scattered | 17 MiB, scattered | 1 MiB of 8 |
|---|--:|--:|--:|--:|
| Before | 6.8 | 3.5 | 1.32 | 0.22 |
| **Now** | 4.8 | 2.4 | 1.08 | 0.20 |
| Now, with frames on the websocket (`BULK_FROM_BYTES`) | 6.7 | 2.9 | 1.25 | 0.19 |
| Now, with every write through the page cache (`_ALL_NEW`) | 5.1 | 2.4 | 1.06 | 0.20 |

So the second connection gains 28% where everything changes. The rest, which is mostly the holder's reads, gains 19% on scattered changes.

| Change | Why |
|---|---|
| A second connection, read and written by the transfer's own thread | A payload went through msgpack, a piece, the mask, the header and the reassembly. Now TLS reads it where it lies. `SO_RCVLOWAT` wakes the receiver once for 256 KiB. |
| Short runs of slots are read by a loop in C | A block may lie in ten runs, and Python made a buffer for each. |
| The allocator keeps buffers of 4 MiB and a page | A frame's 64 blocks were just over its limit, and so were new memory each time. |
| Read-back sums are fingerprints | A loose page was hashed twice as it arrived, and again by each scrub. |
| A state that is all new is written past the cache | No later save reads it. But a restore then reads the disk, and took 10 s in place of 3. So since the runs above, only a host whose jobs have every core does it. |
| A draft's blocks are hashed only when it is saved | That was already done again then. Its receiver now pays for the wire alone. |
| The search for moved data skips a block that has moved whole, and gives up sooner | It looked at every byte. Pushing 2,000 MiB of shifted data went from 39 CPU s to 19, side by side. |

## A holder that had missed the drafts
A holder could pass a delta on only as it had come. After a draft, that was against a base which the second holder never had. So it sent whole blocks: up to 2 GB for 350 MB that had changed.
That outgrew the order, which is how we noticed it. It now compares the two versions' tables, which reads no content, and tries XOR as a runner does. In the test, 16 MiB became 3 MiB, or under 0.16 where XOR helps.

## Every pattern
Before and now, side by side on four cores at a load of 55 to 70, one run each. Bytes sent and written were the same in every pattern.

`python -m drills.bench.saves --saves 3`. The roofline is `seconds` in `experiments/full_hosts.py`, for a quiet machine.

| MiB changed, of 2,000 | 7 of 32 | 5 | 70 | 450 | All |
|---|--:|--:|--:|--:|--:|
| CPU s on three agents, before | 0.48 | 1.09 | 5.6 | 15.5 | 30.3 |
| Now | 0.37 | 0.77 | 4.0 | 10.3 | 21.2 |
| Times the roofline | 7 | 3.7 | 3.0 | 3.0 | 2.9 |

`python -m drills.bench.datapath`, which has no TLS. CPU seconds for the pause, the seal and one push.

| | a | b | c | d | e | f | g | 50,000 files, two runs |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 64 MiB, before | 0.16 | 0.28 | 0.96 | 0.40 | 1.30 | 0.60 | 0.12 | 2.2, 2.1 |
| Now | 0.14 | 0.21 | 0.75 | 0.32 | 0.77 | 0.51 | 0.11 | 1.5, 2.1 |
| 2,000 MiB, before | 3.0 | 7.0 | 15.3 | 9.7 | 41.5 | 10.0 | 3.1 | |
| Now | 2.3 | 6.2 | 14.5 | 8.8 | 21.3 | 7.3 | 2.4 | |

At 1 MiB nothing changed. The pause for 50,000 files may be a tenth longer: 0.34 to 0.42 s against 0.30 to 0.36, in three alternate runs. Pattern c is mostly zstd.
An emulated VM on a host of 2 GB now has the memory for XOR, but its gain is so near the 1% that is asked that it is dropped again. Its median delta was 8.3 MB, where it was 9.3, and its median pause 0.12 s.

## Ways through TLS
`python -m experiments.tls_paths`. CPU seconds for 1 GiB on loopback, in two runs at a load of 55.

| Way | Sender | Receiver |
|---|--:|--:|
| No TLS | 0.39 | 0.23 |
| A blocking TLS socket, with a system call for each record | 1.15, 1.53 | 1.46, 1.48 |
| **Memory buffers, with one for each 256 KiB** | 1.29, 1.13 | 1.44, 1.64 |
| That, with pyOpenSSL | 1.23, 1.09 | 1.22, 1.16 |

The first two TLS rows differ by no more than their noise. Memory buffers won because the same object can shake hands on the event loop, so a stranger takes no thread.
OpenSSL 3.0 has no VAES, and its AES-GCM takes 0.55 s a GiB here. The one in `cryptography` is quicker, but pyOpenSSL spends most of that on a copy and a call for each record.
A loop in C over its private handles might save a quarter of a heavy save. It would be a second TLS stack with its own check of names, so it is not built. Python cannot choose AES-128 or ChaCha20, which were 1.2 and 1.5 times as quick.
Our kernel has no kernel TLS, so that was not tried.

## Wrong guesses
- *[Longer messages made a second connection needless.](page-log.md#the-wire)* That compared it with a blocking socket that still copied as much.
- *numpy can sort short runs out.* Reading the gaps too and then `take` made a second copy, which cost twice the read.
- *Small saves have one large fixed cost.* Handshakes are 9% of a save of 7 MiB, and nothing else stands out. So connections are not kept.
- *A piece of a tenth of a second is always short.* It was cut at the old rate, and paid for at the new. A transfer that made way then fell silent for up to 256 s, and its receiver gives up after 120.

## What is left
- A changed page still has its whole block hashed on three hosts. BLAKE3's tree would allow less, but its Python library does not give out the inner values, and we write no cryptography.
- A relay that falls more than 16 MiB behind reads the rest from its disk. So it takes the frames that are still in memory first.
