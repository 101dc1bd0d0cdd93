# Files' identity and clocks across a restore

A restore lays the job's files out afresh, perhaps on another kind of file system. They get other devices, inodes and ctimes, and folders list them in another
order. CPU clocks start from nothing. `find`, `tar` and SQLite then fail. Worse, `du`, git and `tail -F` go wrong in silence, a half-read folder gave 818
of its 5,000 names, and `dlopen` took one library for another.

## Options

Ten probes were tried on a prototype, and were not measured again:

| Option | Exact | What remained |
|---|--:|---|
| Nothing | 0 | |
| Decline while a folder is open | 1 | Four jobs went unsaved, and four were wrong in silence. |
| A tmpfs of the job's own, filled in order, which claims the old device | 8 | ctime. Restores took each other's numbers, and files took memory. |
| Process 1 answers each call through seccomp | 8 | A `stat` took 16 µs for 1.9. A signal could fail it, so dash's `[ -e f ]` was wrong 106 times in 20,000. |
| A preloaded library | 9 | Static and Go programs pass it by. It sorted every listing, and broke AddressSanitizer. |

Overlayfs passes inode numbers through, and FUSE needed root.

## The choice: a filter for certainty, and a shim for speed

A job runs untouched until its first restore. Each snapshot walks its folders, and records what `stat` and `getdents` show. A restore makes a table from the
new numbers to the old, and starts the job under a filter that lets those calls pass only from one range of addresses, where the shim is.

Any other caller waits for process 1, which maps the shim into it and sends it there. The shim then turns the `mov` before that `syscall` into a jump, so each
place in each program pays once. A place that cannot be rewritten is slow, but still right. So it does not matter how a program was linked: the tests
cover glibc, musl, static, Go, AddressSanitizer and bare `syscall`, across ext4, tmpfs, XFS and btrfs.

A signal would fail a call that waits for process 1. So the shim gives each handler `SA_RESTART`, and itself fails the calls that really wait.

The same way adds the CPU time that was spent before to `clock_gettime`, `getrusage`, `times`, `wait4` and `/proc/PID/stat`, and keeps start times.
A time namespace carries on the monotonic clocks.

## Cost

`python -m drills.bench.slowdown --pairs 9 --same-priority` times each program outside, inside, and inside after a restore, in turn. The machine had 32 cores
and a load of 140, so all ran under `chrt -r 1`. These are the median pairs, with quartiles:

| Program | Outside | Before a restore | After one |
|---|--:|---|---|
| Python that computes | 1.18 s | +2.6% (-1.0 to 6.2) | +0.5% (-5.0 to 3.0) |
| Go, with much preemption | 2.34 s | +1.1% (-2.9 to 7.9) | +2.1% (-0.9 to 8.7) |
| C with a 10 kHz timer | 2.14 s | +1.2% (-2.6 to 4.0) | -1.3% (-3.5 to 4.0) |
| `find` over 10,000 files | 0.73 s | +3.6% (-4.8 to 14.6) | +6.6% (-1.5 to 18.2) |
| Python that only calls `stat` | 0.93 s | -0.3% (-2.9 to 4.1) | **+20.5%** (15.0 to 27.4) |
| A shell that only starts pipelines | 0.71 s | -0.7% (-4.6 to 2.3) | **+49.3%** (39.2 to 53.7) |

An earlier run, which was stopped, gave -3.3% and -3.6% for the first, and +2.4% and +16.1% for `stat`. The targets are 1%, and 3% for a job that forks or calls `stat` all
the time. The noise is too great to show that either is met, and after a restore the second is clearly missed.

### Tuning

Each new program paid a trip to process 1 for each place that it calls from, about seven. `drills/bench/shim_floor.c` gives the kernel's own prices: 12.5 µs
of CPU for a trip (23 between cores), 14 for mapping the shim, and 7 for rewriting a page. With a trip for the loader, one for libc, one to map the shim, and six
places, the floor is 94 µs. The shell above spends 1,750 µs on each program, so that is 5%, and **this design cannot meet 3%**.

These are that shell's CPU time after a restore against before, with process 1's. Each is the median and range of seven pairs, on a busy machine:

| Change | Slowdown | Its own gain |
|---|---|---|
| None | +51% (38 to 60) | |
| Process 1 diverts a thread in C, not through `ctypes` | +38% (35 to 47) | 13 points |
| Both filters look for `stat` first | +47% (33 to 49) | None here. In a profile of the `stat` loop, the filters' share fell from 4.0% to 2.4%. |
| Process 1 lists the places that it traps often, and a program rewrites a library's in one trip | +31% (28 to 38) | 7 to 16 points. Seven trips became two. |

A profile blamed `popf` for a third of the shim's time. Doing without it left the shim's share of the `stat` loop at 6.5%, so that was undone. That loop is
still 13% slower in CPU time (3 to 31).

An idle machine is far worse in elapsed time than a busy one. These are the medians of three alternate runs of `slowdown --pairs 3` on an idle VM of 32 cores:

| After a restore | Before tuning | After |
|---|---|---|
| The shell | +209, +192, +164% | +194, +105, +110% |
| The `stat` loop | +14, +13, +15% | +14, +21, +17% |
| Python that computes | +2, +2, +4% | -20, -5, +4% |

Before any restore, the same runs gave -9 to +16%, which shows the noise. The likely cause of the shell's loss is that each of a program's eight or so
handovers wakes an idle virtual core. Holding both threads on one core would avoid that, but could undo a parent's own pinning of its child. It was not tried.

### Starting without tracing

Tracing a thread wakes each side five times. But a new program has one thread and no handlers, so nothing else can run its code. Process 1 now writes 59 bytes after its first
trapped call, and answers. They map the shim and enter it, and the shim drops that page again. The loader's `mmap` of a library is trapped too,
so the shim rewrites the library's places before it runs, with one `mprotect`.

**That did nothing for the shell on an idle machine:** +108, +124 and +120%, against +117, +118 and +112%. So the guess above was wrong. The listener asks the kernel to hand over on one core, and its
answers obey that too. Each program of a pipeline was thus woken on the listener's core, and the three ran in turn. Now a caller that had to queue is woken where it was.

| On three idle cores, median of three pairs | The shell's pipelines | One program at a time |
|---|--:|--:|
| Tracing | +69% | +78% |
| No tracing | +44% | +41% |
| And never on one core | +34% | +39% |
| **And on one core unless the caller queued** | +21% | +28% |

Five more pairs of the last three gave +69, +52 and +20% for the pipelines. On eight idle cores of a busy machine, three alternate runs of `slowdown --pairs 3` gave +69, +58 and +84% at 40bde371,
and +37, +39 and +38% at 13289b3c. The idle VM, on which the old code lost most, did not run the last change. There the `stat` loop lost 4, 13 and 20%, against 16 to 17% before: it has not changed.

**The floor.** A profile of `sort /dev/null` in a loop is now flat: 9% in process 1, 6% in the shim with its page faults, and 3% in the filter. Each new program must get page tables for the shim,
and its own copy of each page that is rewritten. Showing the job a loader and a C library that were rewritten beforehand would leave perhaps 5%. That still misses 3%, and `cp` or `sha256sum` of those files would give
other bytes, so it was not built.

In a loop of `stat` in C, the filters take 2% and the shim 3.4%. Half of that is at the one return after the call, which is probably mispredicted. The kernel cannot cache a verdict that depends on the caller's address, so
the filters alone use most of the 3%.

### Many files

With 249,900 files in one half-read folder on ext4, every name came back once, in order and with its inode, through two restores. The records take 28 MB. The
engine's part of a pause was 0.57 to 0.82 s, and 0.91 to 1.30 s after a restore. Restoring took 4.4 and 4.5 s once the files were there, and 187 MB in
process 1. The machine's load was about 40.

## What went wrong

- The engine steps a thread out of the vDSO, and knew an old vDSO as an ELF image with no file. So is the shim. Stepping over its `pushf` saved the trap flag, and the `popf` later killed the process: 10 deaths in 82 restores of a shell loop, and a wrong `$(...)` with exit code 0. The shim's copy now has no ELF header. The test that showed it had been marked as an expected failure, with another cause.
- CPU clocks are read by a `syscall` inside the vDSO, which was not rewritten. A loop on `process_time` was nearly always waiting there, and was saved once in 40 s. That place is now rewritten too, and returns into a copy, since the next kernel's vDSO may differ.
- After a decline, process 1 asked `waitid` whether the command had ended. That also reports a thread that its listener is tracing, so the job could run on and never be saved again. It now asks only about its own thread's children.

## Left open

The host's `/usr` is too large to walk at each snapshot, so only its files and folders that are in use keep their identity. A thread has only one tracer, so
a program under the job's own debugger sees the real host from places that were not rewritten before it set a handler.
