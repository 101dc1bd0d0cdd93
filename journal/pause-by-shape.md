# A pause should follow what changed, and not the job's shape

Real, on four cores of an AMD EPYC VM whose load was 30 to 95, so single runs differ by a factor of two. Steps were timed in one process that drove a sandbox and a tracker, mostly as `nobody`.
Nothing here needs root or is quicker with it. "Bench" is `drills.bench.real_programs`, as root.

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

The job can feel two things. Its own `userfaultfd` cannot register a mapping that ours has, though a job with one is declined anyway. And the kernel does not join such a mapping with a new neighbour.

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
