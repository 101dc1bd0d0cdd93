# One pass, and no copy on the runner

## The problem
0.3.0's [pause](pause.md) was short, but everything around it was dear. A save of 2,000 MiB compared the state with a synced copy, started
sweeper processes, swept three times, and wrote the changes to the owner's disk: 6 to 12 CPU seconds. Where every core is lent, all of that comes out of jobs.
Two of the three reference classes never got a first save, because their copy waited for a disk that they kept busy.

## The roofline
Reading 2,000 MiB of tmpfs once, from a C loop, on an AMD EPYC VM at a load of 22. Milliseconds of CPU, best of three:

| | One thread | Four threads (and their wall time) |
|---|--:|--:|
| Only reading, through a mapping that is kept | 82 | 109 (30) |
| Hashing each page as well, with AVX2 | 101 | 150 (43) |
| The same with AVX-512 | 94 | 108 (34) |
| With AVX2, through `pread` | 490 | 578 (164) |
| With AVX2, through a new mapping | 617 | 613 (187) |

So the hash is nearly free, and the kernel's work on each page is not. Touching 2,000 MiB of new memory took 1.1 s, and 6 s with huge pages. Freeing it took 0.27 s.

## Why C
Python hashes a page in 0.58 s a GiB at best, cannot do so on four threads, and dies of the SIGBUS from a mapped file that is cut short. We found no library that returns a keyed
hash for each page of a buffer. The module is 300 lines, is called through `ctypes`, and needs no Python headers. If the machine has no compiler, pip fetches Zig's.

The hash is NH in four passes, as in UMAC and Adiantum, folded to 128 bits. Its bound of 2^-127 holds for any content under a secret key. It needs only 32-bit multiplication, so
the plain C loop is the definition and runs anywhere. AVX-512 was left out, for a gain near the noise. BLAKE3 stays with its library.

## What each part gains by itself
`python -m experiments.one_pass --saves 3`, on a VM of four cores that ran nothing else. Each row takes one thing away. The state is 2,000 MiB, and the changes are
scattered pages. Cells are the pause in ms, and the runner's CPU seconds up to the proposal.

| | 5 MiB changed | 200 MiB | All |
|---|--:|--:|--:|
| **As built** | 106; 0.44 | 162; 1.3 | 174; 1.6 |
| Files are read, not mapped | 185; 0.77 | 216; 1.6 | 243; 2.0 |
| Mapped anew each time | 163; 0.73 | 207; 1.5 | 229; 2.0 |
| One thread | 354; 0.44 | 532; 1.2 | 558; 1.5 |
| No AVX2 | 298; 1.2 | 351; 2.2 | 315; 2.1 |
| New memory for each capture | 125; 0.51 | 645; 3.5 | 914; 4.7 |
| Blocks hashed in the pause, as when memory is short | 290; 0.64 | 1,217; 1.7 | 211; 1.7 |
| **A copy on the runner** (`experiments/copy_on_runner`), on a like VM | 183; 5.8 | 173; 10.2 | 167; 12.3 |

The copy also wrote 7, 213 and 2,099 MB. It wins on a job's first pause, 0.2 s against 0.6 to 1.2 s, and 3 to 6 s on a VM whose memory had never been touched. That comes once for each job.
For 32 MiB with 7 changed, the pause went from 82 ms to 11, and the CPU from 0.26 s to 0.045.

**From the roofline.** In one process on one thread, a capture of an unchanged 2,000 MiB took 175 to 240 ms of CPU, where numpy's `max` over it took 127 to 184 and the bare hash 119 to 174.
So the pass is about 1.4 times a plain read. Against [the whole roofline](save-roofline.md), whose faster machine allows the runner 0.33 s for 5 MB and 0.98 s for everything, it is 1.3 and 1.6 times.
After these runs, checking blocks against their fingerprints as they are named and sent added two more hashes of the changed blocks.

## Tracking writes, against scanning
This is about files. A process's private memory [is tracked](pause-by-shape.md#pages-that-nobody-wrote).

`python -m experiments.tracking_writes` write-protects a mapping with userfaultfd, and asks `PAGEMAP_SCAN` what was written. CPU ms for 2,000 MiB, on a quiet VM:

| Changed MiB | The job's faults | Asking | Reading those pages | In all | Scanning |
|--:|--:|--:|--:|--:|--:|
| 5 | 2 | 3 | 3 | 8 | 196 |
| 60 | 25 | 4 | 28 | 57 | 208 |
| 400 | 161 | 12 | 129 | 302 | 182 |
| 2,000 | 629 | 32 | 365 | 1,026 | 124 |

Tracking wins below about 250 MiB, and would take a light job's loss from about 0.2% to 0.1%. Its faults fall on the job's own core, and are not spread over four.
But it saw nothing of a `pwrite`, of a second mapping, or of a forked child. To be exact it would need a descriptor inside every process, and proof that there is no other way to the file. So it lost.
Soft-dirty bits are blind in the same ways, and our kernel lacks them. QEMU's dirty log would be exact for a guest's memory, but QMP has no command that returns it. Neither was measured.

**Can it fall back on the scan whenever something may have escaped?** The experiment now tries eight ways to change a page, and lists what an agent could have noticed.

| A page is changed by | Tracked | What else shows |
|---|---|---|
| The tracked mapping, even if the page is then dropped | Yes | The modification time |
| `pwrite`; punching a hole | No | inotify |
| A forked child | No | A new process |
| A second mapping that is closed again | No | The access time |
| The same, of a descriptor with `O_NOATIME` | No | **Nothing** |
| An alias from `mremap` that is closed again | No | **Only the modification time,** which tracked writes change too |

The last two would need a filter on every `mmap` and `mremap`. So it stays an experiment. The scan was made quicker instead: with AVX-512, 128 ms of CPU where AVX2 took 167 and a plain read 110, at a load of 28.
The earlier gain had seemed to be noise. A pause of 62 ms sets a floor of 0.16% for the reference pool, and tracking could take about 0.06 points off that.

## What fingerprints cannot do
**XOR needs the former page.** On 2,000 MiB, bumped counters cost 421 MB in place of 2.3, and SQLite 115 MB in place of 3.9. Both are still under rsync, but it is a great loss on an uplink.
So the state stays in spare memory while 48 sampled blocks show that XOR saves 1% of it. A first capture, which is all in memory anyway, stays until the second has judged.
Emulated VMs show the same: on hosts with no memory to spare, a script's median delta went from 2.0 MB to 9.3, and xz's from 10 MB to 75. Their median pauses went from 0.11 and 0.16 s to 0.16 and 0.29, at a load of 47.
Lending held pages the part of a job's own `memory` that it does not use would mend that, but could pass the owner's limit when the job grows. It was [built later](memory-budget.md).
Keeping every state would have doubled a light job's memory for nothing.

**Moved data** turned out to need no former pages. A window whose fingerprint equals a page of the base *is* that page, so the patch's dictionary can be built from the new data, with noise
for what is unknown. A match may run on into the noise, so the patch is unpacked with the opposite noise as a check. An insertion costs 4.2 MB in place of 1.7.

## Wrong guesses
- *Hashing changed blocks in the pause will scale with threads.* Four threads, each giving up the interpreter's lock every 16 microseconds, used nearly twice the CPU of one. Copying whole blocks and hashing them afterwards is
  seven times as quick, but takes 2 GB for 200 MiB of scattered pages. Both are built, and spare memory decides.
- *Spare memory can follow the last capture's need.* A job whose changes varied paid for new memory each time, with pauses of up to 2.1 s. It now follows the last four.
- *One thread can look at all the names.* 50,000 files in 10,000 folders took 3.8 CPU seconds, three of them on that thread. In batches that span folders they take 1.1, and 0.4 on it. That is still the slowest shape.
- *Threads always help.* At a load of 150, 80 MiB took 82 ms on several and 14 ms on one. The first 40 MB are now read by the caller.
- *That change is harmless.* It made nine readers for eight scratch spaces, and the ninth wrote over held pages. Seed 227 of 300 found it, which the suite's 25 do not reach.
  A VM drill met it too, where holders refused one checkpoint for minutes and the runner went on offering it.
  It has a test of its own now, and every page is checked against its fingerprint as it is named and as it is sent. 1,000 seeds then passed. Six faults put in on purpose were each caught by the 25.
- *Freeing is quick.* A reclaim of a heavy job, with 4 GB held, took 3.5 s at a load of 70. On several threads and beside the removal of its directory, it took 1.5 and 1.6 s at a load of 32.

## What is left
- A mapping keeps a deleted file alive until inotify reports it and it is unmapped. A job at its memory limit that deletes a long-lived file, and at once writes another, may be charged for both for a moment.
- Fingerprints took 256 bytes for each small file, and were copied twice. At 16 bytes a page, the peak at the limit of files went from 494 MiB to 342, of which 128 are held pages. That is still over 256.
- Held pages are one mapping as large as the machine's memory. A kernel with strict overcommit may refuse it. That has not been tried.
- Only x86-64 has a vector loop, and nothing else has been run.
