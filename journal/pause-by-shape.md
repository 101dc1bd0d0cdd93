# A pause should follow what changed, and not the job's shape

Real, on four cores of an AMD EPYC VM whose load was 30 to 95, so single runs differ by a factor of two. Steps were timed in one process that drove a sandbox and a tracker, mostly as `nobody`.
The second pass, from [*Step by step*](#step-by-step) on, has later figures and overtakes some of what comes before it.
The marks that spared unwritten pages [have since gone](bugs/9802-a-watched-mapping-joins-no-new-one.md#the-watch-is-gone). Nothing here needs root or is quicker with it. "Bench" is `drills.bench.real_programs`, as root.

| Seconds | Before | After | Roofline | Target |
|---|--:|--:|--:|--:|
| 1.5 GB, plain | 0.57 to 0.71, beside other work | 0.29 to 0.45 | 0.2 | 0.25 |
| Scattered, one page in four | 1.2 to 1.5, likewise | 0.53 to 0.67 | 0.35 | 0.5 |
| Shared by 8 workers | 5.4 | 0.40 to 0.41 | 0.25 | |
| By 64 | 20 on an idle machine | Bench: 1.33 to 1.37. At worst 2.3. | 0.8 | 1.5 |
| Their first snapshot | | 9.1 | 3.5 | |
| 400 processes | 6.2 to 10 | 2.2 to 2.9. At a load of 95, up to 8.6. | 0.5, for one CRIU | 1 |
| 2 GB, with 2 to 3 GB of cold files | | 0.31 to 0.35. Bench: 0.47 to 0.50. | 0.25 | 0.5 |

These rooflines are what Linux asks of an ordinary user. For each 1.5 GB in each process, `smaps` takes 30 ms, and CRIU needs it for the mappings' flags. `pagemap` takes 30 ms.
Reading through `/proc/PID/mem` takes 480 ms, or 180 from the CPU's cache, and `process_vm_readv` with the fingerprints about 700, which four cores share. Nothing was changed for plain memory but the wait for `/proc/locks`, so most of its gain is a quieter machine.

## Forked workers
Every shared page was fingerprinted in every process, at every snapshot. We looked for a fact that two processes have the same page.

| Option | Against it |
|---|---|
| Physical page numbers | Only root sees them, and the service is not root. |
| `Pss` says how many share a page | It is cut to whole kB. Among 64 workers, 16 pages could differ unseen. |
| Compare only the first worker with the parent | A parent may write A, B and A again between forks. |
| A page that is still shared has not been written | Not after a write and a fork, `mremap`, `MADV_DONTNEED` and a read, or KSM. Each needs its own argument from the kernel's insides. |
| Compare after the pause | A worker that has written since can no longer show what it had. |
| **Compare once, and then let the kernel mark writes** | It needs Linux 6.7, and the first snapshot still compares everything. |

[Tracking writes lost before](one-pass.md#tracking-writes-against-scanning), since files have other ways in and the job pays for the faults. Neither holds here: private memory has one way in, and a shared page's first write is a fault anyway.
CRIU has each process that shares 2 MiB make a `userfaultfd`. A share is kept only where both the borrower's and the lender's pages are in memory and still marked. All else is compared again.

| Each change | Without | With |
|---|--:|--:|
| Comparing 32 pages in all processes before the next 32, in C: 8 workers | 2.7 to 3.3 s | 0.6 s |
| Marks: finding and comparing pages, for 64 workers | 7.4 s, of which 1.3 is marking | 0.35 s |
| Threads in CRIU that read `smaps` ahead: the dump of 16 workers | 1.1 to 1.35 s | 0.44 to 1.04 s |

Sets of pages are now spans, so a worker that only borrows costs no array of its pages. Shared zeros were read from every worker twice, and are now remembered like any share.

The job can feel two things. It gets no `userfaultfd` of its own, since it [could set our marks](bugs/9801-a-job-can-set-the-marks.md) with one. And the kernel [does not join](bugs/9802-a-watched-mapping-joins-no-new-one.md) such a mapping with a new neighbour.

## Many processes
CRIU makes 430 calls for a process, and the two wake each other about 22 times. Most of the time went on waking another CPU, which is slow in a VM.

| Each change | Without | With |
|---|--:|--:|
| CRIU and the process on one CPU: the dump of 100, at a load of 75 | 1.2 to 3.4 s | 0.9 to 1.4 s |
| The same for 10 at idle priority, beside two busy loops; four | 0.12 to 0.19; 0.54 to 1.0 s | 0.15 to 0.22; 0.37 to 0.73 s |
| Planning the reads of all 800 virtual files at once | 400 ms | 80 to 110 ms |
| Copying the image without walking to each file | 80 to 230 ms | 45 to 150 ms |
| Reading `/proc/locks` once before the job is stopped, as a first read waits for a grace period | 18 to 40 ms in most pauses | Under 3 ms, in 5 of 5 |

CRIU also no longer waits for the agent's answer about each process, which was not timed by itself.

**The target is missed.** Of 2.2 s, stopping the processes takes 0.3, process 1's guards and description 0.5, CRIU's pass 0.75, finding and reading pages 0.3, and letting go 0.15.
All are serial, and none dominates. One second would need the guards to run beside CRIU's pass, which disturbs what they look at, and several CRIUs.
The rehearsal still takes 4.7 CPU seconds, of which 2 are the agent's, at about 5 ms of Python for each process. On ext4 with no journal, making the image's 2,000 files just after deleting the last ones costs CRIU another 0.4 s.

## Scattered pages
The capture filled each hole in a block with zeros and fingerprinted it, and made a system call for each run of pages. It now skips holes, and makes one call a block. Reading went from 0.9 to 1.1 s to 0.32 to 0.43, though the first figures were taken beside other work.
`smaps` takes another 0.1 s. With 4.2 GB in 17, a second snapshot took 1.5 s, in one run. Wider spreads were not timed again.

## Cold files
We meant to read an unwritten file never, on the word of its change time, inotify and the list of mappings. **That cannot keep today's promise about rot.**
A file that rots unread, and of which the job later overwrites one byte, differs from its fingerprints in two places. Nothing says which was the job's, so the rot would be saved as the truth.
Today it is found at the first save after it happens. A lease could hold up the first write until the file had been checked, but not one through a descriptor that is already open.

So such a file is still read at every save, but after the pause and before the save counts. Its stamp only chooses it, and its content decides: it must equal the last capture's.
That needs no inotify, and a hole in the stamps is loud. If the job overwrites it in between, that capture is given up, and the next eight read everything in the pause. Appending, renaming and deleting do no harm.

The job no longer stands still for the disk, but the disk's work and the save's delay remain: 2.1 GB read for a file of that size. Files under 2 MiB, files that the job has mapped as shared, directories in memory, and each instance's first capture are still read in the pause.

## Wrong guesses
- *The fingerprints are the forked workers' whole cost.* With none left, CRIU's reading of `smaps` alone would have taken 2 to 5 s.
- *The benchmark's file stayed warm because the agent maps it.* Its directory was in `/dev/shm`.

## Step by step
Real, on four cores of the same VM at a load of 32 to 40. One process drove a sandbox and a tracker with timers around each step, and the job was `drills/bench/real_programs/jobs/shape.c`.
cb38c910 and 32dae828 took turns, three runs each. Cells are medians of the third snapshot, in ms, as *before → after*.

| Step | Plain | Scattered | 64 workers | 400 processes | The least, by estimate from profiles |
|---|--:|--:|--:|--:|---|
| Stopping the processes | 3 → 2 | 3 → 2 | 44 → 32 | 256 → 189 | 0.1 a process: one wake-up, and ten calls |
| Process 1's guards | 5 → 3 | 5 → 3 | 71 → 48 | 362 → 263 | 0.2 a process: the kernel's time for the 20 files that they read in `/proc` |
| CRIU's pass | 42 → 56 | 63 → 67 | 791 → 780 | 718 → 718 | `smaps`, 15 to 45 for each 1.5 GB in each process, over four cores; 0.6 a process that runs in the process itself |
| Process 1's records | 5 → 2 | 4 → 3 | 25 → 10 | 86 → 48 | None, beside CRIU |
| Finding the pages | 5 → 8 | 26 → 113 | 152 → 133 | 125 → 45 | 3 for each 1.5 GB in each process, over four cores |
| Copying the image, and the folder | 0 | 0 | 12 → 5 | 46 → 54 | 0.01 for each of five files a process |
| Reading the pages | 132 → 28 | 232 → 97 | 205 → 69 | 66 → 75 | 0.07 for each MB that may have changed, on four cores |
| **The pause, by the job's clock** | 215 → 111 | 338 → 303 | 1,340 → 1,206 | 1,765 → 1,439 | About 25, 30, 400 and 450 |
| Letting the last process go, after that | 0 | 0 | 23 → 16 | 136 → 110 | 0.05 a process |
| The agent's CPU in all that | 520 → 70 | 900 → 270 | 1,120 → 460 | 990 → 1,010 | |

| Seconds, over all runs | Plain | Scattered | 64 workers | 400 processes |
|---|--:|--:|--:|--:|
| Later snapshots: before | 0.21 to 0.27 | 0.33 to 0.42 | 1.1 to 2.3 | 1.6 to 1.8 |
| After | 0.09 to 0.13 | 0.24 to 0.35 | 0.9 to 1.3 | 1.2 to 1.5 |
| Target | 0.25 | 0.5 | 1.5 | **1** |
| The first: before | 0.29 to 0.37 | 0.41 to 0.45 | 7.8 to 8.5 | 1.9 to 2.1 |
| After | 0.34 to 0.43 | 0.47 to 0.57 | 2.1, 3.3 and 6.5 | 1.4 to 1.6 |

Other runs at a load of 45 to 48, with tests on the same cores, paused the workers for up to 2.9 s and the scattered job for 0.9. A load of 11 to 15 was no quicker for 400 processes: 1.9 to 2.1 s before, and 1.2 to 1.7 after.

**On a pool the worst pauses are longer.** At 8622fbc9, with eight cases at once, [the benchmark](real-programs-benchmark.md) had 0.12 to 0.15 s for plain memory, 0.31 to 0.40 for scattered, 0.19 to 0.43 with cold files, **1.06 to 2.9** for the workers and **1.9 to 2.3** for 400 processes.
That was before the reads of 2 KiB and the early finding of pages. Later, 400 processes paused for 1.5 to 1.7 s there, at a load of about 60.

The workers' long pauses were our own doing. Each `status` had the host count the job's memory afresh, which took 8.5 s and could fall in a pause. It now answers from the last count where that is dear.
One run of four saves each, at loads of 34 and 43: pauses of 1.8 to 3.1 s became 0.93 to 1.08, and a save's 7 to 17 CPU s became 3.7 to 4.3. The first snapshot's longest pause was 5.6 s, and then 4.0.

## Pages that nobody wrote
A process's private memory has one way in, so the marks that serve forked workers are exact for any of its pages. A block whose pages all still have theirs keeps its fingerprints, and is not read.
That alone is the gain in the row *Reading the pages*. A save of the plain shape on a pool went from 1.1 CPU s to 0.8.

| Choice | Why |
|---|---|
| Mark a block only once a capture has found it unchanged | A write to a marked page is a fault, which [costs the job 0.3 s a GB](one-pass.md#tracking-writes-against-scanning). A job that changes everything would pay that at each save, for nothing. |
| But mark all at an instance's first capture | The second is then short too. It adds about 70 ms to the first, and that 0.3 s a GB once. |
| Only in mappings that can have no huge pages | A write splits a marked huge page, and marks keep the kernel from joining small ones. We judged that this could cost a job more than all its pauses, and did not measure it. So numpy's large arrays gain nothing, nor does any job where huge pages are on for all, as on Debian. |
| Register a mapping's neighbours with it | At first we did not, and a range that was reserved, taken up by `mprotect` and then moved by `mremap` failed. |
| Clear a mapping's marks when it is registered | Before Linux 6.13, as we read its history, `mremap` leaves marks that no write takes off. We had no such kernel to try. |
| A capture believes marks only back to the last one that was sealed | Pages that workers share are marked at every dump, sealed or not. |

`tests/snapshot/test_later_captures.py` changes memory in fourteen ways, and compares each capture's root with that of one which reads everything. With the last rule removed it still passed, until it was given a write, a fork and a dump with no capture, in that order.

A second reader tried over 30 ways, among them `O_DIRECT`, AIO, `vmsplice`, futexes, `rseq`, other processes' writes, `brk`, `MREMAP_DONTUNMAP` and `exec`, in a program that checks its own pages.
It was right through 48 kills and reboots on a pool, and 507 captures had the root of one that reads everything, among others that were skipped, given up or declined. That found [9801](bugs/9801-a-job-can-set-the-marks.md) and [9802](bugs/9802-a-watched-mapping-joins-no-new-one.md). Swap, KSM, a reused pid and other kernels were not tried.

Our first version kept its own list of marked pages, and met it with the kernel's. For scattered pages that was three operations on 366,000 spans, and took all of the gain. Even now most of it goes to finding pages.
The job can feel the same two things as with workers. Because a registered mapping is not joined with a new neighbour, an `mremap` across both fails where it might have worked. The C library's `realloc` copies in that case.

## New workers
Their first snapshot compared 92 GB in its pause. Now, above 16 GB, the pages are only marked, the job runs on while they are compared, and a second dump keeps whatever is still marked. So a pause of 8 s becomes one of 2 to 6.5, and then one of about the usual length.
The comparison's 26 CPU s remain. What is left of the first pause is three walks of each worker's page tables: `smaps`, `pagemap` and the marks.

Two more costs were found on the way.
- *The kernel walked a large mapping twice.* It prints `smaps` into one page, and does again the entry that overran it, which is about one in four. Reads of 2 KiB never overrun. In the unlucky place, 1.5 GB took 76 ms with reads of 4 KiB and 43 to 49 with those.
- *Holding the job to its memory limit cost as much as a snapshot,* every 10 s or sooner, and in the pause too, since sharing out common pages is the same walk. There is now no count in a pause's first 5 s. A dear count is repeated only within 0.2% of a core, or once faults and growth could have added an eighth or reached the limit. Neither was timed by itself.
  Meanwhile the job's use had read 94 GB, the sum before sharing out. A first capture could prepare that much memory, up to all that was spare.

## What stands in the way of 400 processes
| Each change, by its step | Without | With |
|---|--:|--:|
| One reading of each CPU's clock for all sleepers, no timer slack, and CRIU's own filters counted once | 256 | 189 |
| Guards read each file once and parse only what they ask for, and what CRIU cannot disturb is recorded beside its pass | 448 | 311 |
| A small process's pages are found while CRIU dumps the next | 125 | 45 |
| No hardware breakpoint, no search of all tracees, no `map_files` for memory without a file, and `statx` for a mount's id: CPU of CRIU and the processes, with the first row, one profile each | 1,330 | 1,130 |

The last made CRIU's pass no shorter in the paired runs, where process 1 and the agent now work beside it.
That pass is half of the pause: about 400 calls for each process, with seven system calls made through `ptrace` and eight requests, and no kind of call takes over a sixth. A tracee answers only the thread that traces it, and CRIU keeps its state in globals, so sharing the pass among cores means rewriting it.
With that pass as it is, everything else would have to fit in 0.28 s, and takes 0.72.

## Other shapes
Before this pass, at a load of 25 to 32, with two snapshots each. None fell off a cliff.

| Shape | Pause, s | Mostly |
|---|--:|---|
| 900 threads, waiting; sleeping | 0.8 to 1.0; 1.0 to 1.1 | Stopping them, CRIU, and letting them go |
| 60,000 mappings | 1.5 | CRIU |
| 3,000 shared mappings; 5,000 mapped files | 1.4; 0.7 | One request to the agent for each; the guards |
| 10,000 open files; 2,000 pipes; 2,000 socket pairs | 1.4 to 1.5; 0.5; 0.6 to 0.8 | The guards |
| 100,000 small files | 0.7 to 1.0 | Reading them, and asking for their extended attributes |
| 20,000 pages over 16 TB; over 200 GB of shared memory | 0.4; 0.4 to 0.6 | Finding them |
| 1.4 GB of shared memory in 16 processes | 0.7 | `smaps`, and reading it once |

## Cold files must still be read
We looked again for a way to leave them unread, since it is enough that nothing rotten is ever saved or used. Facts can show that a file was neither read nor written. But when the job does touch it, one of these must happen.

| Option | Against it |
|---|---|
| Check it before the job's first touch | Only a lease can hold a touch up without root. None is granted while the job has the file open for writing, as the benchmark's has, and one makes an `open` with `O_NONBLOCK` fail, as in `touch` and `truncate`. |
| Check it after a read, and at the job's end | That works, and was not built, as it is no use without the next. |
| Check it after a write | A page that differs is the job's doing or rot, and nothing says which. The page cache cannot: the job may have read the rot and written it back. |
| Then go back to the last checkpoint | Every file that rests for an interval and is then overwritten, such as a database or a growing HDF5 file, would cost a healthy job that interval. Reading 6 GB costs about 3 CPU s. |
| Check it less often | That is a weaker promise. |

On btrfs, which checks what it reads, a file could go unread. That was not built.

So the check stays, after the pause, and now reads past the page cache wherever a stretch of 8 MiB is cold. It used to fill the cache with 6 GB at each save, which the agent then mapped.
In one run of the benchmark, of three saves, the pause was 0.16 to 0.21 s and a save took 4.2 to 5.3 CPU s, against 5.0 to 10.3 before. The agent's peak was still 7.1 times the job's memory. A second run showed that to be the first saves', which hold all 8 GB and may map the file while it is still warm: 6.1 times until then, with a pause of 1.24 s, and 0.19 times afterwards, with 0.22 to 0.26 s.

## Size
`drills.bench.real_programs plain large largest`, one run each at a load of 37 to 41. Each restored job found every word right.

| GB | 1.52 | 7.99 | 16.0 |
|---|--:|--:|--:|
| CPU s on three hosts until it was first saved whole | 11.7 | 54.5 | 131, with one more save |
| The longest pause until then, s | 0.48 | 1.65 | 3.08 |
| A later save: CPU s | 0.77 to 0.84 | 2.8 to 3.0 | 5.0 |
| Its pause, s | 0.15 to 0.18 | 0.44 to 0.46 | 0.69 to 1.01 |
| The agent's peak, over the job's memory | 1.10 | 1.04 | 1.03 |
| A killed host to computing again, s | 0.72 | 4.2 | 8.0 |

Time and memory grow as the job does. After the first saves, the agents of the two large jobs peaked at 0.05 and 0.03 times their memory.
