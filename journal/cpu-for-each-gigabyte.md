# What a changed gigabyte costs, and why it is not near the floor

**The problem.** A save to two holders cost 7.9 CPU seconds for each GB changed. The target is 2.5, and it is missed: nothing here changes that figure much for pages of noise.

## The floor

A prototype of three processes, with no manifest or bookkeeping, took 1.7 s: 0.65 on the runner, 0.72 on the relay and 0.32 on the last holder. It encrypted once, sent without TLS and checked with xxh3. With BLAKE3 it took 2.3.

One profile of the product's three agents, on a busy machine, saving 1,000 MiB that had all changed:

| Kernel | libc, mostly copying | OpenSSL | Python and numpy | BLAKE3 | The scan and fingerprints |
|--:|--:|--:|--:|--:|--:|
| 25% | 17% | 18% | 21% | 10% | 9% |

No one function takes over 13%. A hop through Python's TLS costs 2.3 s by itself, so the two hops alone are nearly twice the target. Only the prototype's path can reach it.

## What was changed

Each figure is for that change alone, in CPU seconds a GB, as the median of three in one process.

| Change | Before | After | Price |
|---|--:|--:|---|
| Compress only what shrinks by a tenth, not a fiftieth: random doubles, packed once and unpacked twice | 5.5 | 0.14 | 4% more on the wire for those. [Real programs' pages](memory-changes.md) are compressed as before. |
| Held pages beyond 64 MiB are huge ones: taking and freeing them | 0.61 | 0.15 | None, if the kernel has them free. |
| Large `data` and `software` are checked by fingerprints, once they have been hashed | 0.58 | 0.30 | The first check does both, and took 1.07. |

The last still reads every opened file at every capture, so 10 GB of open data cost 3 s each time, and the disk's time if they are not cached.
A file that was closed before the last check need not be read. But inotify merges equal events, so opens and closes cannot be counted, and a lease could make the job's own `open` fail. The engine's list of a frozen job's files would do, and is not used for this yet.

## All of it together

32e2e53f and ec5e10f4 took turns, three times, on a quiet VM of 32 cores. Six benchmarks ran side by side, each on cores of its own. The second commit also has [turns](admitting-captures.md), and the budget of 80 GB of writes a day.

| | Before | After | Target |
|---|--:|--:|--:|
| Eight jobs' first pauses, s | 0.90; 0.76; 0.77 | 0.17; 0.17; 0.16 | |
| Pause of 30 MiB | 0.061; 0.053; 0.059 | 0.056; 0.055; 0.056 | 0.05 |
| Pause of 2,000 MiB with 150 changed | 0.33; 0.32; 0.33 | 0.27; 0.28; 0.32 | 0.25 |
| The agents' CPU from one such save to the next, s | 5.8; 7.2; 7.5 | 8.8; 9.0; 9.3 | 1.5 |
| An agent with two jobs that are a minute old, % of a core | 0.50; 0.52; 0.48 | 0.42; 0.41; 0.38 | 0.3 |
| An empty job, ms | 151; 109; 106 | 119; 118; 98 | 80 |

The idle agent's wakeups halved, since it no longer wakes a thread each second to look at a job's sessions. The CPU between saves is worse, and we do not know why: a draft may now fall between them.
`drills.bench.saves heavy` cost 7.6 to 8.7 s a GB before, and afterwards did not end within the 75 s that it was given. With the budget for writes lifted it ends again, and one run on a busy machine took 8.0 s a GB.

## What was not built

All three were tried later: see [hashing changed pages](hashing-changed-pages.md) and [ciphertext on holders](ciphertext-on-holders.md).

| Idea | What it might gain | Why not |
|---|---|---|
| Hash only changed pages | With 150 of 2,000 MiB changed evenly, reading and hashing whole blocks was 28 to 38% of a holder's samples, and 31% of the runner's. | A block's name is in every stored manifest. BLAKE3 is a tree, so the names could stay if each page's inner hash were kept, but its Python library does not give those. A peer does not hash a draft at all. |
| Read the job with `process_vm_readv` | The scan was 48% of the runner's samples, and `/proc/PID/mem` copies twice. | As we understand the kernel, it pins pages, which gives each forked process its own copy. We did not test that. |
| Encrypt once, and keep only ciphertext | Down to the floor, and a holder's administrator could not read copies. | It needs a new store, and a keeper of keys. Pages would have to be compressed first, and so stored in runs, or links would carry three times as much. It has not been run on real programs. |
