# The sandbox

A job is hostile code on someone else's desktop, and the agent may have no privileges. Figures are from single
short runs on a shared 32-core AMD EPYC VM with Debian 12 and bubblewrap 0.12.

## Telling a kill from an exit
Rule 12 treats a kill from outside and a job's own failure differently, but bubblewrap reports SIGKILL and
`exit 137` alike. So process 1 of the sandbox is a small Python script that forks the job and reports its real
wait status. It also keeps the job's environment away from bubblewrap, where `LD_PRELOAD` would have run a
job's code outside the sandbox.

| Option | Start to exit | Verdict |
|---|---|---|
| bubblewrap's own init | 7 ms | Cannot tell the two apart. |
| A Python init | 57 ms, as root with all set-up | Chosen: jobs are promised the host's Python anyway. |
| An init in C | Not tried | Needs a compiler on hosts, or a wheel for each architecture. |

A job that kills itself still looks like a kill from outside. That costs one more run, on another host.

## An exit that was asked for
Many programs answer SIGTERM by exiting with 0. The first version believed an exit once the agent had outlived it
by 0.25 s, so a shutdown that reached the job a second before the agent made half-done work a success.

| Option | Verdict |
|---|---|
| A longer wait | No length is enough, and every job pays it. |
| Ask systemd whether it is stopping | Misses a logout, a stopped service and other init systems. |
| The sandbox's init as a witness | Chosen. Whatever signals every process signals it too, and a sender outside the sandbox shows as pid 0. |
| Trace every process | Put off: every fork would stop for the tracer, and no job could use a debugger. [Chosen later](outside-signals.md). |
| Trace those that catch SIGTERM | Chosen until 0.3.0, for a signal to one process alone, as from `earlyoom` or a task manager. Each signal to a traced process costs 53 µs instead of 8 µs. |

Tracing was then tried on ordinary jobs, each frozen and thawed as it ran: a shell that forked 1,500 times, job control,
four threads under a 2 kHz timer, and Node. All ended as they do untraced. But a program stayed traced after `exec`, so a
shell's `trap ... EXIT` made LeakSanitizer fail in it. Tracing then ended at `exec`.

The short wait stays, for a narrower reason: a sweep of signals may kill a child, and its parent exit, just before the
sweep reaches the witness. The slot is already free and the upload under way during it.

## The checkpoint signal
A shell's `read` gives up when a trap fires. So a signal that crossed an offer let the job run on while the agent took
it to be waiting, and left an unread answer that did the same to every later offer. The agent now stops the job,
signals it only if the socket is empty both ways and no offer is open, and continues it. Stopping it also shows the true
mask of a thread in `sigwait`, which the kernel hides while it waits.

## Freezing
A cgroup freezer needs delegation, and a process group misses `setsid` children, so the agent walks the tree with
SIGSTOP. Parents go first, because a parent inside `vfork` can never stop if its child stops before it.

Anyone can undo SIGSTOP, and `local resume` does. A capture that spanned that would be torn and yet have a valid
hash. Checking that everything is stopped afterwards would miss a continue and a second stop, so `stayed_frozen`
compares every thread's count of context switches. Freeze, check and thaw take 2.4 ms together.

## Output and offers
A job that held its output file could truncate it, so it gets pipes. A thread copies them to the files and answers
unwanted safe points, without the event loop: a median of 18 µs back to back, and 130 µs when a millisecond apart.

| Under `yes` on both stdout and the safe-point descriptor | The agent's CPU |
|---|---|
| The thread runs freely | 100% of a core, at normal priority |
| It rests 15 ms after each 5 ms of work (chosen) | 28%, with about 75 MB/s of output and at most 0.6 ms of loop lag |

## Priority
SCHED_IDLE sounds sufficient and is not. A kernel with autogroups shares the CPU between sessions first, and each
sandbox has its own session.

| Against one busy process on the same core | The job's share |
|---|---|
| SCHED_IDLE, in its own session | 25% |
| The same, with the session's autogroup at nice 19 (chosen) | 1.5% |
| SCHED_IDLE, in the busy process's session | Under 0.5% |
| Nice 19, in the busy process's session | 1.5% |

SCHED_IDLE was [later dropped](idle-priority.md). A starved process is slow even to stop: on that core a freeze took 0.8 s and a kill 0.24 s. So a freeze may take
up to 30 s before its safe point is given up. Where CPU cgroups are in use, the agent's own cgroup weight decides.

## Limits
An address-space limit breaks programs that reserve more than they touch, so memory is sampled. Summed resident
sizes count a forked process's pages twice, and proportional sizes cost 11 to 17 ms per GiB, so the second only
confirms the first. Disk is measured by a walk, held to 2% of a core. A job can hide a folder from an ordinary
user's walk with `chmod 0`; those are listed from a user namespace, without changing the mode.

Sampling can be overshot. The job is the kernel's first choice when memory runs out, and an end that coincides
with such a kill, or with a full disk, is a loss whatever its code.

## Command lines in `ps`

`/proc/PID/cmdline` is readable by everyone, whatever the process's user, namespace or dumpable flag. The sandbox's own command lines now hold
nothing of the job: the last thing there, the names of its `data`, goes to bubblewrap through `--args`. The job's own arguments remain.

| Option | Why not |
|---|---|
| `ProtectProc` in the unit | It hides other processes from the service, not the service from others. |
| Blanking the arguments after each exec, by a tracer or a preloaded library | A poller sees them first. It needs the tracer back, or misses static programs, and it breaks the job's own `pgrep -f` and our test for filters. Not built. |
| **`hidepid`, set by `host join --service`** (chosen, and [since replaced](hiding-jobs.md)) | It changes `/proc` for the whole machine, which no narrower way avoids: the kernel has no check on one process's `cmdline`. |

Of the narrower ways, the first two fell on paper, as did a root helper that mounts over each `/proc/PID`, which comes too late for a poller.

`hidepid` alone was not enough: `systemctl status` gets every command line from systemd itself, for any user. So a D-Bus rule denies those three calls to all but root.
The usual `gid=` would have taken the full view from root's own daemons, such as logind, which lack the capability to trace. So the group stays root's, and the few daemons that are not
root's get a `/proc` of their own, as the agent does. `python -m drills.desktop shared` passed on an emulated Debian 13: another user saw nothing in six ways in which root saw the argument,
GNOME's login screen and a user's systemd started, polkit knew the active session, and leaving undid it. Debian 12, a full desktop session and the other daemons were not tried.
