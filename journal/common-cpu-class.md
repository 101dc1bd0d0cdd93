# Showing jobs a common CPU class

**A common class would save time, but it cannot be made exact, so it is not in the product.** It also slows vector code by 1.3 to 4.5 times on hosts with AVX-512.
The search found one move that could change an answer, from Intel to AMD, and that is now refused. The code is in [experiments/common_cpu](../experiments/common_cpu).

## The problem

When a class takes a lab, its jobs need room on hosts that can resume their snapshots. In a small model, resuming anywhere took the timetable's loss from 7.2 and 2.3% to 2.8 and 2.1.

**Classes are a partial order already.** A host [qualifies](snapshot-platforms.md#cpus) if it has every instruction and the same XSAVE layout, and [new jobs start](placing-snapshots.md#where-a-job-starts) where that leaves them room.
The scenarios' five classes are defined to share nothing, so the simulator shows none of that. They do not say which features they have, either.

## What a job can still see

These are real, on an Ice Lake server under KVM. `mask.c` shows a Haswell by CPUID faulting. The switches are those of glibc, OpenBLAS, NumPy, PyTorch, oneDNN, MKL, Java and OpenSSL.

| A program | Under faulting | Under the switches |
|---|---|---|
| Asks CPUID | Sees a Haswell, even if it is static. So does `gcc -march=native`. | Sees the host |
| Reads XGETBV, `AT_MINSIGSTKSZ` or a signal's frame | Sees the host: 0xe7, 3,632 and 2,688 bytes. XGETBV cannot be trapped. | The same |
| Reads `/proc/cpuinfo` | Sees the host. The sandbox could mend that. | The same |
| **Uses AVX-512 without asking,** as one built elsewhere with `-march=native` does | **It runs,** so it would die after a move | The same |
| Asks CPUID with signals blocked | **It loses its handler for SIGSEGV.** The kernel resets it before a tracer hears. | No change |
| Debugs a child | **It fails,** since a thread can have only one tracer | No change |

Faulting ends at each `exec`, and the loader asks 191 times before a preloaded library runs. So the shim cannot do it, and it takes a lasting tracer, which [lost before](bugs/202-pause-changes-a-call.md#a-lasting-tracer).
By the kernel's documents, AMD has faulting only from Zen 4 and Linux 6.17. That was not tried.

**A mask changes what a job is told, and not what it can run.** A snapshot cannot show which instructions its code will reach, so its class would be a guess in favour of success.

## What it costs

CPU seconds of three alternating runs, on a busy machine. They include the tracer's.

| Work | As it is | Faulting | Switches | Faulting's median, times | Same bits? |
|---|---|---|---|--:|---|
| OpenBLAS, matrix product | 0.86; 0.83; 1.01 | 1.25; 1.48; 1.38 | 1.41; 1.65; 1.51 | **1.6** | No |
| NumPy, `exp` and `log` | 0.53; 0.52; 0.58 | 2.80; 2.36; 1.90 | 2.05; 3.51; 2.23 | **4.5** | No |
| NumPy, sort | 1.29; 1.42; 1.21 | 2.06; 1.78; 1.70 | 2.00; 1.73; 1.68 | 1.4 | Yes |
| PyTorch, training convolutions | 1.22; 1.12; 1.05 | 1.76; 1.10; 1.45 | 1.87; 1.37; 1.28 | 1.3 | No |
| Java 17, a loop over floats | 0.93; 0.87; 0.93 | 0.67; 0.73; 0.74 | 0.59; 0.82; 0.74 | 0.8 | Yes |
| zstd | 0.43; 0.31; 0.42 | 0.43; 0.47; 0.42 | 0.36; 0.43; 0.44 | 1.0 | Yes |
| minimap2 | 2.23; 2.13; 2.49 | 2.00; 2.40; 2.18 | 1.74; 2.28; 2.60 | 1.0 | Yes |
| OpenSSL, SHA-256 | 0.66; 0.64; 0.57 | 1.65; 1.64; 1.42 | 1.64; 1.61; 1.85 | **2.6** | Yes |
| 300 starts of `true` | 0.30; 0.28; 0.17 | 1.18; 1.12; 0.75 | 0.28; 0.32; 0.17 | **4.0** | |

A start costs 2.8 ms more, partly because CPUID is slow in a virtual machine. Desktops without AVX-512 should pay only in the last two rows.
Three programs give other bits than the same machine gives outside the pool. Both ways of hiding gave the same bits as each other.

## What it would gain

Simulated lost time, on Monday from 10:00 to 15:00 after three hours of warm-up, with no cost charged. *Room* is waiting for a slot, and sharing cores.

| Lost % (room), by seed | Classes apart | One class |
|---|---|---|
| The twin, with the first form of shared hosts; seeds 11 to 13 | 19.1 (8.4); 23.8 (9.9); 7.5 (2.8) | 15.4 (1.3); 21.2 (5.5); 6.1 (0.4) |
| The twin without that; seed 11 | 20.5 (8.8) | 14.3 (0.9) |
| The server at full size, with five classes; seed 11 | 6.6 (3.6) | 4.4 (1.0) |

So one class gains 1.4 to 3.8 points in those hours, or 2.6 on average. We had guessed that shared hosts would take most of it. On seed 11 they took 2.4 of 6.2.
Nested classes, where one can resume the other's snapshots, have no figure: that run did not end in time.
Redone work rose by 0.2 to 3.5 points with one class. These runs do not yet save a job at a reclaim, so with that the gain may be larger.

**With the cost charged** (calculated): the timetable fills 45 of the week's 168 hours, so the gain is about 0.7 points. A masked job of matrix products on a host with AVX-512 loses 38% of its time, all week.
So the gain is gone once such jobs on such hosts are 2% of the pool's work. A pool with no AVX-512 would keep it, but for starts and the tracer.

## The vendors round differently

The order allowed a move from Intel to AMD, if the first had nothing that the second lacked. `rsqrtss(256)` is 0x3d7ff000 here, and [0x3d7ff800 is reported](https://robert.ocallahan.org/2021/09/rr-trace-portability-diverging-behavior.html) for Zen 2.
The drill had called such moves right, but QEMU computes that instruction alike for every model. No real AMD was at hand.

| Option | Verdict |
|---|---|
| Leave it as a limit in the guarantees | A job's answer could depend on a fault |
| Hash what those instructions give, as part of the class | It is the fact itself. But if a hybrid CPU's two kinds of core differ, its class would change between starts, and we could not test one. |
| Take SSE4a to mean AMD | It could strand snapshots of 0.5.1 |
| **A bit for each vendor, among the features** | Every release compares it rightly, and older snapshots resume where they did. A platform grows by up to 60 bytes. |

Among nine of QEMU's CPUs, that leaves 13 of the 26 moves that were allowed. Its models lack TSX and AVX-512, so real pools should lose fewer.

## Left open

- **A program that starts after a move to a richer CPU** chooses its code there, and gives that host's bits.
- **Intel's desktops from Skylake to Comet Lake can move to no later ones,** because of MPX, which compilers and Linux have dropped. The engine would have to convert saved registers, in signal frames too.
- **Catching the fault in place of hiding the feature** might be exact. SIGILL leaves a job's state whole, so the job could be saved there and bound to the richer class. It needs a way to stop any program at SIGILL that is not a tracer.
