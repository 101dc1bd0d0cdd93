# The engine of snapshots

With checkpoints of files, one real program in eight was protected as it came, and none of twelve ordinary scripts. Most known wrong answers came from
starting a command again, and from [guessing](deleting-the-guesses.md) what that needed. So a checkpoint had to be the processes themselves, taken by an
agent that has no privilege.

Figures marked *prototype* are from throwaway code on a busy four-core VM, and were not measured again.

## Which engine

| Option | Result (*prototype*) |
|---|---|
| gVisor of July 2024 | Most programs resumed, but research code ran 1.3 to 7 times slower, and a forking shell 19 times. One checkpoint cut a write of 1,000,001 bytes to 65,537, with exit code 0. |
| CRIU 3.17.1, of Debian 12 | It could not start on a new kernel, even as root. |
| CRIU from outside the sandbox | No dump succeeded. |
| CRIU 4.1.1 inside, unchanged | It refuses any seccomp filter, and gives silent wrong answers. SQLite lost 2 rows of 400. A dump disturbed 12 of 15 kinds of blocked call, with no restore at all. |
| **The same, with our edits** | 29 workloads were exact over 430 restores. |

DMTCP was not tried. A [virtual machine](virtual-machines.md) is exact too, but needs KVM and a guest's memory.

CRIU runs as a child of the sandbox's process 1. It shares the job's namespaces and so dumps none, and bubblewrap builds the next sandbox as usual. Its
capabilities hold only in that user namespace, so a hostile image gains nothing on the host. It tells process 1 of each stage and waits, which keeps the
[guards](snapshot-guards.md) and all policy in Python. A reaper of 1.5 KB is the root of the tree, so that orphans stay in it.

## Shipping it

Hosts differ in their libraries, so it is one static program of 2.5 MB, built from Debian's source archive, which is pinned by hash. A patch would quote
lines under the GPL, so each edit gives a position and our own text. The wheel, of 3.8 MB, carries the archive and the licences.

A machine that lacks the tools gets a private set through apt, without root. As `nobody` with an empty cache, `pip install` of a git URL took 163 s on four
busy cores. A wheel that was made there worked with no cache. After both, `doctor` saved and restored a job.

A host proves a save and a restore at each start and after each update of its packages. The first version of that ended the agent with a `TypeError` when the
proof failed. Its test waited for ever on a task that had died, and so looked slow, not broken.

## The edits

| Topic | Without it |
|---|---|
| `hooks` | Process 1 could not look at the frozen job, or know that CRIU had let go. Killing CRIU in mid-dump crashed the job 4 times in 42 (*prototype*), so that now ends the instance. |
| `seccomp`, `groups` | The sandbox's own filter refuses every dump, and another host's groups fail a restore. |
| `calls` | A blocked write returns short, and sleeps fail with `EINTR`. |
| `pages` | All [memory](../docs/formats/snapshot.md#memory) goes through CRIU's files: 2.9 s for 2 GB, against 0.28 s (*prototype*). Reserving 20 TB takes a table of 80 GB. |
| `host_files`, `vdso` | A changed library of equal size is mapped in silence, and clocks crash [under another kernel](snapshot-platforms.md). |
| `identity` | CRIU's own calls would wait for [the shim](snapshot-identity.md). |
| `locks` | POSIX locks on mapped files are lost. That lost SQLite's rows. |
| `deleted_mappings`, `sysv_memory`, `inotify` | `multiprocessing`'s semaphores, shared segments and watches need real privilege. |
| `timers`, `eventfd`, `wipe_on_fork`, `personality` | An alarm during a dump is lost, a timerfd fires early, a count is cut to 32 bits, a child draws its parent's random numbers, and `setarch -R` wears off. |
| `orphans` | An orphan of another session is missing from the second snapshot. |
| `sockets` | Queues over 400 KB and Unix sockets with deleted files cannot be restored, and new kernels refuse two options. |
| `terminals`, `newlines` | Unread text is translated twice, and a mapped path with a newline is not found. |
| `fifos` | A reader that has had no writer yet sees the end of its data. |
| `unnamed_files` | A file from `O_TMPFILE` can no longer be given its name. |
| `btrfs` | Mapped files are refused where the device's minor number is over 255. |

## Finishing system calls

The prototype put 27 bytes of code into the job, which finished a call that had been cut. Now CRIU parks such a thread in `pause`, and the agent finishes
the call under ptrace. No code of ours runs in a job that was never restored, and freezes for checkpoints of files use the same code.

The kernel does not say how much of a `poll`'s timeout is left. So the first snapshot starts it again, and later ones keep that deadline. Without this
second step, a wait longer than the interval between saves would never end.

## A dump that hangs

Killing CRIU is never safe once it has seized the job. So after 270 s the agent sends it a signal, whose handler fails the call that it is blocked in, if
that opens, reads or writes. CRIU backs out as from a broken disk, and says that it has let go. A wait for the job is not failed, because the job may be
running CRIU's code. That hang, and one that the kernel cannot interrupt, still cost the instance. The test puts a FIFO in the place of each of four files.

## Left open

The build leaves out 32-bit programs.

Only a restore shows for certain that an image can be restored, and none of a user's job is tried before it is needed, but by `tidepool check`. It would take
the job's memory and files a second time, since CRIU changes the files, and the host has not lent that room.
