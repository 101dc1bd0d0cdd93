# Unlike hosts: files, CPUs and kernels

A process depends on the libraries that it has mapped, the instructions that it found at its start, and the kernel's vDSO. Desktops differ in all three, and
change while a job runs. Figures marked *prototype* were not measured again. [Placement](placing-snapshots.md) has its own entry.

## The host's files

| Option | Verdict |
|---|---|
| CRIU's check of size and build id | One update strands every job. A file of equal size with no id is mapped in silence. |
| Bind a snapshot to a hash of all packages | It is sound, but one update still strands every job. |
| One root image for all jobs | It is exact, but jobs lose the hosts' own software. |
| **Carry the open and mapped files by hash, within one OS release** | The job sees what it would see of an update on a machine of its own. |

The runner may die, so the files go with the snapshot, and not at the restore. Hashing took 18 ms for Python and 164 ms for Java, and 2 ms once remembered
(*prototype*). The agent keeps them open between snapshots, since an update leaves no other way to the whole of a mapped file.

Locales travel even when they are not mapped. A `sort` that starts after a move would otherwise fall back to the C locale in silence, and a script that
kept its place in a sorted list skipped some cases and repeated others.

**They still travel with each job,** in its first copy to each holder, where the design has them travel once for the pool. Later deltas have none of them.

| Job | The host's files, MB | Compressed |
|---|--:|--:|
| A shell | 4 | 2 |
| Python with SQLite and workers | 14 | 7 |
| Python with OpenBLAS | 34 | 15 |
| Java | 173 | 59 |

Against the target pool's mean state of 1.2 GB, that is 0.2 to 5% of a first copy on the wire. A holder cannot rely on its own `/usr`, which an update may change, so it must store them anyway. Storing them once needs blocks that outlive
a job's copy, with their own rule for deletion, and that was not built. Such a store is also what would make it affordable to carry whole packages.

A program that compares itself with its installed files [still fails after an update](bugs/2301-update-under-a-running-program.md).

## CPUs

CRIU's own check is both too strict and unsound. It refused 100 of 110 moves among eleven CPUs, so 24 were forced (*prototype*):

| Move | Its check | Outcome |
|---|---|---|
| To another vendor, or gaining protection keys | Mostly refuses | Right |
| Gaining AVX-512, with a larger XSAVE area | Refuses | Lazy binding crashes |
| To a smaller area | Refuses | Vector registers corrupted in silence |
| Losing FMA | **Accepts** | Illegal instruction |

Hiding features from a job does not work. `GLIBC_TUNABLES` did not stop numpy from using AVX-512, and the variables that did changed its results' bits.

So the target must have every user instruction of the last host, and the same XSAVE components at the same offsets, but for gaining PKRU. Both are read
from CPUID, where an unknown bit counts too. `/proc/cpuinfo` lists only what that kernel knows.
It must also have [the same vendor](common-cpu-class.md#the-vendors-round-differently), which the drill below did not yet ask.

## Kernels

Under another vDSO, CRIU turns the old one's entries into jumps to the new. It missed `clock_getres`, and a thread that was saved inside the vDSO crashed on the way
back, 44 times in 72 (*prototype*). Now a thread is stepped out first. A snapshot is declined if a signal handler would return there.

That was thought done, until the drill ran again: a loop on the clock crashed at its 10th move, and one with signals at its 2nd. CRIU writes a mark over the
new vDSO's ELF header, by which we knew a vDSO, so only the *first* move was safe. The shim knew it in the same way, and died at the first reading of a CPU clock.
No test on one kernel took that path. One now does, through CRIU's own injection of faults.

Under emulation a step takes longer than the clock's tick allows, and a reading never ends. With a limit of 100,000 steps, 34 moves took 12 minutes. The limit is now 2,000.

## The drill

`python -m drills.platforms` moves jobs between emulated hosts with Linux 6.1 and 6.12, or with five CPUs, as an ordinary user under Yama.
One CPU was Haswell without FMA. OpenBLAS died on that before any snapshot, so it is now Ivy Bridge.

| Case | Result |
|---|---|
| CPUs, `clocks` and `signals` | Right on every move that the rule allows |
| CPUs, OpenBLAS, `mixed` and Java | Each right on all 5 of those moves |
| Kernels, `clocks` and `signals` | Each right through 50 moves. 3 and 14 snapshots were declined for a thread in the vDSO. |
| Kernels, `mixed` | Right through 50 moves, with 1 such decline. An early run was wrong at its first move, from the shim's fault above, and another saved nothing, as the drill had not built the capture's library. |

All were run again at 010dcfb6, after the last change to the shim and the engine, and all 28 were right. Again 3 and 14 snapshots were declined.

No second real CPU was tried, and QEMU does not emulate AVX-512.

`python -m drills.desktop snapshots` passed after that tuning. A job moved among services with cgroups when one was killed and another stopped, and its 300 lines were
those of an undisturbed run. Two earlier runs were stopped for lack of time.

## Later releases

No release has snapshots yet, so `tests/snapshot/test_released_snapshots.py` has none to list. In place of one, 40bde371 took three snapshots each of a Python with workers and of a forking shell, and f482c0eb carried both
on through three more. Between those two the shim, its filter and the engine had all changed. Both jobs were right.

A host finds out at each start whether it can restore what it saves, and that test whether it can restore what earlier releases saved. Neither tries a user's own snapshot before it is needed, for [lack of room](snapshot-engine.md#left-open). One that restores nowhere
holds its job, and never starts it afresh.

## What a host proves

The proof was a shell that printed its pid, so a kernel that lists folders otherwise passed it. Its job now holds a half-read folder of 300 long names, five clocks, both kinds of lock and a pipe with data, and names what a restore changed. It runs on the disk and again in `/dev/shm`.

**Cost.** It took 0.4 s, with 0.26 s of CPU, and now takes 0.9 s, with 0.67 s.
