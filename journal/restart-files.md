# Restart files and background saves

**The problem.** A program that offers no safe point loses 56% of its time on the reference pool, and most real ones offer none. But
GROMACS, LAMMPS and Lightning write restart files on their own timers. One that does offer, and takes seconds to write its state, loses 1 to 2.5%.

## Holding the program at the call

`strace` showed GROMACS writing energies in the very next call after its rename, so noticing a file with inotify and then freezing is too late.
The call itself must be held, which a seccomp notification does.

The first plan handed over every `close`. But a handover can be interrupted until it has been received, and then fails with EINTR without
being made, unless the handler has `SA_RESTART`. dash's handler for SIGCHLD has not, and nobody retries a `close`.

| Handed over | Runs of 100 three-stage pipelines in dash that hung |
|---|--:|
| Every `close` | 10 of 10 |
| Renames, opens for writing, and closes of descriptors 900 to 963 | 0 of 10 |

A filter sees only numbers, so process 1 opens a matching file itself and puts it at one of those descriptors. Reading, which is most of
what a program opens, is never handed over. An open for writing and its close took 70 to 144 µs on a busy machine. The price is that
such an open or a rename can still meet EINTR; that is an error which the program sees, and not a hang.

A rename must be held after it is made, so process 1 makes it. That needs `WAIT_KILLABLE_RECV`, of Linux 5.19, or a signal would repeat it.
The server is in process 1, and not in the agent, so that it resolves the job's paths with the job's rights.

A shell's `>` moves the file to descriptor 1, and lets go of it by `dup2` or by exiting. For that time only, the agent steps the one thread
through its calls. The first version did not look for the thread's death while it held it, which would have kept a killed sandbox from ending.

## Half of a set

With `*.cpt`, one save of GROMACS finishes three matching files: `md_step2390.cpt`, a copy to `md_prev.cpt`, and the rename to `md.cpt`.

| Rule | Fails for |
|---|---|
| No matching file is open | Files that are written one after another |
| Every glob has had a file | Several files under one glob |
| The set ends when a name comes again | Numbered files; and each save would be known good a whole period late |
| A fixed quiet time | Short: a slow set. Long: any program with a shorter period |

So the first two are kept, and the quiet time is a quarter of the program's own gap between sets. The job cannot be held through it, since
it would never write the next file. So a capture is provisional: the job goes on, and the capture is dropped if another file is touched.
The size of the last three sets then says which file to hold at, so that after the first sets there is one pause for each, and a stall in mid-set does no harm.
Time spent waiting for a CPU is left out, because jobs run at idle priority. These rules were chosen by reasoning and by tests, not by a sweep.

LAMMPS with two ranks, each writing its own file, found a race: the agent heard that a file was begun only after others had been opened, missed
the gap before it, and took two sets for one. So it saved 3 of 12. Process 1 now waits for the agent before it touches the file.

What remains: a first set with a silence in it longer than the quiet time, under one glob, is split. Nothing can tell that from two sets.

## Unflushed output

stdout is a pipe, so C and Python keep kilobytes of it back, and a restore would lose them. A terminal would make them flush, but also
turns on colours and progress bars. So such jobs get the variables that `stdbuf -oL` and the runtimes read. Wholly unbuffered C was
rejected, as it makes a call for each `putc`.

## Background saves

They use the same provisional capture. The protocol is three paths, so that a shell can follow it. A fork is a faithful snapshot but for four things:

| Hazard | Answer |
|---|---|
| Python seeds `random` afresh in a child, so `write` would save a wrong generator | Its state is put back |
| Shared mappings go on changing | The child's are made unreadable, so it crashes and says so |
| Another thread is in mid-step, or holds a lock | The save fails unless each is waiting; a child that stands still is killed |
| Changed pages count twice | The child is killed in place of the job, which then writes in the foreground |

A plain safe point between background saves pairs new output with a state that is missing or old. Declining all of them would never save a program that also writes its state
to `/work` at the end of an epoch, or a later stage of a script. So one is declined only while the process that saved still lives, and none of the files that it saved has been written since.
Before a process's first good background save the host does not know those files. So its first call now reaches the host even if nothing is due, and its plain safe points are declined until then.
One that it offers before that first call looks like any other program's, and is believed.

Writing in the foreground whenever there is a second thread was rejected: `tqdm` has one, and a thread at work tears a foreground save too.
