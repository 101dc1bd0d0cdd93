# Restoring in one read

**Problem.** From a killed host to computing took 2.5 to 3.7 s for 1.4 GB, 15 to 17 s for 8 GB, and 10 to 12 s for scattered pages, against a roofline of 0.3 to 0.8 s for the first.
A timeline showed why. The candidate read, hashed and fingerprinted its whole copy. After the claim one thread read and hashed it again, and sent it down a socket, in a Python step for each run of pages.
`status` said `running` from the claim on, and so missed most of the wait (9205).

All figures are real, from the shapes of `drills.bench.real_programs`, and are single runs on four cores of a machine with a load of 30 to 100. The same code varied by a factor of two.
Every restored job checked every word of its memory.

## The design

- **The processes are made and filled before the claim.** Process 1 stops CRIU where a rehearsal ends, and waits for the epoch. So one read both verifies the copy (rule 6) and fills the job.
  Rot ends the candidate, and costs neither an epoch nor a retry. The claim, and so `running`, now comes 0.03 s before the job computes, or 0.15 to 0.6 s with 400 processes.
- **The agent writes the pages** with `process_vm_writev`, on up to eight threads, which shares out the page faults too. CRIU only says where its mappings lie. The kernel charges the pages to their process.
- **Fingerprints are taken in that read.** A state of up to 64 MB is still read twice, as its pages are kept as the base of its next delta.
- **A host that lacks the copy reads it as it arrives.** A holder sends the directory first and the memory last. A read waits for its rows, whichever transfer brings them, so a broken transfer costs no candidate.

## Each change

| 1.5 GB, plain | Seconds | The agents' CPU s |
|---|--:|--:|
| Before (3.4 to 5.6 s on an idle machine) | 9.1 | 6.2 |
| One read, written by several threads | 2.4; 4.3 at a load of 91 | 5.1; 4.9 |
| Hashes in C, in place of a Python call for each block | 1.9 | 4.3 |
| Batches of 8 MB, in place of 2 | 1.5 | 3.9 |
| With [packs](../docs/formats/copy-store.md) to unpack, at a load of 105 | 2.2 | 5.2 |
| Not on a holder, at 1 Gbit/s: the restore after the transfer; during it | 7.7; 6.4 | |

The transfer alone took 6.2 s. A profile of the second row had 1.7 CPU s in writing, two thirds of that in page faults, 0.55 in reading and 0.5 in hashing. So four cores cannot beat 0.7 s here.

| Shape | Before, here; on an idle machine | After |
|---|--:|--:|
| 8 GB | Not run; 15 to 17 | 7.5 |
| Scattered | 9.4; 10 to 12 | 1.9 |
| 400 processes | 11.0; 5.7 to 6.8 | 5.4 to 6.9 in a pool. With the last change below, 3.3 to 4.2 in the driver alone |
| 64 forked workers | 26; 6.4 to 7.9 | 8.5 in a pool. In the driver alone 10, and 7.1 to 8.1 with the last change |

- **Threads made 400 small processes slower.** One thread served them in 2.7 to 3.9 s, and four in 4.6 to 4.7, as each small numpy call hands over the interpreter's lock. They now take turns, and skip empty sets: 1.8 to 2.0 s.
- One of our edits had each member of a process group poll for its leader every millisecond, which took 2 to 3 CPU s. They now sleep on CRIU's futex.
- **Forked workers are bound by `fork`,** which copies 366,000 entries of page tables, 64 times in a row. That took about 90 ms each here. The shared area now lies as it will among huge pages, so that moving it moves whole tables.

## Software and data (9204)

Holders fetched them only after the first save, draft peers never did, and the choice among holders ignored who had them. Now one holder is chosen and stocked once the job has run for 5 s, draft peers are stocked, and a restore prefers a host that has them.
A fetch from a runner that has gone is called off, since a restore on that host waited behind it for up to two minutes. This is tested on imitated hosts, and was not timed on real ones.
A job that is saved and lost before one such fetch can end still waits for the rest.

## PyTorch, with 20,000 files of software

**Its time-outs were no hang.** After the restore the benchmark runs the program outside, for a quarter more output than the job printed in its whole life. Here that took 77 s, after 155, and a script had allowed 335 s in all.
With those outputs made beforehand, no case ran out of time. The benchmark now says when the restore has ended.

Its slow restores were real. One of 3.05 s, on three busy cores:

| Step | Seconds | Since |
|---|--:|---|
| Checking the stocked software, which is done if it has not been read for a minute | 0.70 | 0.05. A restore looks only at its change times. |
| From the sandbox's command until CRIU asks for pages | 0.80 | 0.10 in later runs. We changed nothing there, and other work of ours may have had the cores. |
| Filling 1.35 GB | 1.07 | See below |
| Pairing the software's files with their old identities | 0.30 | 0.05. Process 1 does it during the fill. |

Rot in a large folder is now found at the first capture, as it was in one that had been read lately. Nothing is believed before that.
A tenth of the fill's CPU was the agent's own page faults, in a new buffer for each batch. With a buffer for each thread, the stencil's fill went from 0.85 to 0.63 s, in one run each.
PyTorch then took 1.05 s here, and [1.36, 1.47 and 2.73 s](real-programs-benchmark.md#after-the-work-on-each-step) on a quiet VM, where 0.5.1 took 4.2 to 5.0.

Its fill was 0.9 CPU s of writing, mostly page faults, 0.5 of unpacking, 0.4 of hashes and fingerprints, 0.3 of Python and numpy, and 0.15 of reading.
A holder needs 10 to 13 s to fetch and unpack that software, and a job that is lost sooner after its start still waits for the rest.

## What failed, and what was not built

- **The first overlap gained nothing** (7.6 s against 7.7). A small process waited for its pages while it had the turn, and so held up the large one.
- **Filling after the claim, with no first read,** would be simpler. But a rotten copy would then take the epoch from a runner that may only be paused.
- **Threads inside the restored process** would need ids that the job's own tasks are to get. **`/proc/PID/mem`** copies twice, with a call for each run. Neither was built.
- **Huge pages for what forked workers share** would make the forks cheap. They would change what the kernel says is shared, on which the next snapshot rests, and were not tried.

## Costs, and what is left

- A candidate takes its memory before the claim, and its monotonic clock runs while it waits for that, as if it were paused.
- A draft in memory is written to the disk before its restore begins, since a new instance may need that memory. A draft that must be fetched, and a copy from another campus, arrive first.
- An exported bundle has no manifest, so it keeps its own reader, on one thread.
