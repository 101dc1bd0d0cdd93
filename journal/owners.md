# Owners

A machine stays in the pool only while its owner does not notice it. Figures are from a shared 32-core AMD EPYC VM under
a load of 10 to 45. Those marked *emulated* are from Debian 12 with systemd 252 and Linux 6.1 under QEMU, on two emulated cores,
where shares mean something and times do not.

## When a machine is idle
| Sign | Choice | Why |
|---|---|---|
| A person | Each logind session of class `user` that is not idle | logind's hint for the whole machine stays busy for a login screen or a cron job. |
| Other work | All CPU time less that of the agent's own tree | The load average counts our own jobs, and lags by a minute. |
| A battery | The machine's own, discharging, with no plug online | A mouse has a battery too. |

A person or a battery takes the machine back at the next look. Load must last 10 s, because a burst is not worth a job's
unsaved work, and lending starts again only after a quiet minute. Emulated, with the kernel's own ACPI drivers reading a
made-up battery: pulling the plug, and a login on a console, each ended the job, which came back with no retry used.
Neither a graphical session nor a real battery has been tried.

## Priority
*Wrong guess: a job at idle priority yields to the owner.* It does within one cgroup. As a service it sits in
`system.slice`, and the kernel shares the CPU between slices first.

| Two busy job processes against two of the owner's (emulated) | The job's cores | The owner's | The host |
|---|---|---|---|
| In `system.slice` | 0.66 | 1.06 | Ready |
| In the root slice, weight 1 | 0.001 | 1.80 | Went silent: the agent starved |
| In the root slice, weight 5 (chosen) | 0.006 to 0.012 | 1.72 to 1.74 | Ready |

The agent has to share that weight, since an unprivileged service can make cgroups only below its own. Within it the
jobs have weight 1 against the agent's 100.

## Giving the machine back
`host reclaim` took 0.13 s to kill a job, nearly all of it in imports. The command now rings the agent before it loads any
library, and then goes the usual way to check the folder, sync and answer: 0.02 s.

Memory had been timed only on a quiet machine. A killed process frees its own memory, at its own priority.

| To free 1 GiB with every core busy | Median | Worst |
|---|---|---|
| SIGKILL to the sandbox's init (7 tries) | 5.9 s | 11 s |
| Then `process_mrelease`, by which the agent does the freeing (21) | 0.26 to 0.43 s | 6.2 s |
| Stop every process, then kill and release each (35) | 0.37 to 0.45 s | 14 s |
| Also put the session's autogroup back to nice 0 (28, chosen) | 0.13 to 0.23 s | 0.38 s |

The outliers fit a process that got a moment of CPU between the two calls: once it has begun to exit, the kernel will not
let another release it. The autogroup alone was not tried. It is rationed for ordinary users, and does nothing under cgroups.

## An idle agent's memory
*Wrong guess: it is all numpy.* The rest was closed TLS connections. Each is a cycle of a few objects with a 256 KiB buffer,
and Python collects by counting objects, so an idle process never does.

| After running and holding jobs | Resident | Private |
|---|---|---|
| At first | 77 to 86 MiB | 46 to 55 |
| Collect every 10 s, and load no public certificate authorities | 71 | 41 |
| When wholly idle, page out the libraries that only saves use | 59 to 60 | 40 to 41 |
| Start the agent without the other commands (chosen, with all of the above) | 58 | 39 |

Unmapping alone would only flatter the figure, so the pages are dropped from the cache too; the next job reads about 12 MiB
again. Two designs were not built. Executing afresh when idle makes the pool see a host leave. A child process for the store would free
numpy's 7 MiB of private memory, at the price of a second protocol on the path of every pause.

## The soak
Over the first half hour of 400 agents (commit b1533e5, 1,028 jobs, every answer right), these rose:

| What | By | Cause | Remedy |
|---|---|---|---|
| A controller's memory | 0.35 MiB a minute, steadily | Closed connections again. A quiet server never reached its threshold of 50,000 objects. | A collection each minute, or more rarely if it is slow |
| An agent's disk | One bundle for each new input, up to 256 | The cache kept the inputs of removed jobs. | Unused bundles expire |
| An agent's memory | 8 MiB, flattening | Libraries and threads at its first job, and closed connections | As above |
| The broker's memory | 11 MiB, flattening | Not established. A faster run, traced, showed open connections and Python's table of interned names. | |

## Bytes written a day
| Question | Options | Choice |
|---|---|---|
| What to count | Hooks in the store miss the job's own writes, often the larger part. A cgroup's `io.stat` is not there on every host. | `/proc/PID/io`, over the agent's tree |
| Which day | A calendar day, or a token bucket, allows twice the limit in 24 hours. | 25 hourly sums |
| At the limit | Killing at once loses the unsaved work, and the pool has already stretched that job's interval. | A reserve of a tenth, for one last save |

A job that wrote 200 MB on hosts that allowed 100 moved twice, each time from a fresh checkpoint, and printed each step once.
The hosts had written 90 to 98 MB, and remembered that after SIGKILL.

## Cgroups
Being able to write in a cgroup does not make it ours, so the agent asks for systemd's mark of delegation, and for no other
process to be there. Sampling stays the judge of memory, because a job should pass or fail alike on every host, and the
kernel's limit lies a little above. Emulated: two busy processes with `cores = 1` got 0.92 cores; 400 MB of detached System V
memory, which sampling cannot see, held the job; a file of 250 MB passed through a limit of 100; and `host leave` with a
job running left only the empty `/var/lib/tidepool` and its user. Virtual machines have not been run under cgroups.

bubblewrap's manual was read against each option that we pass. One call gave `--uid` without the `--unshare-user` that it
requires, and kept the agent's terminal; both are mended. Jobs have no `--new-session` on purpose: the agent leaves the
terminal for them, and a second session would have its own autogroup.

## A SIGTERM that no handler takes
A job that took a stranger's SIGTERM by `sigwait`, by polling, by `signalfd` or on a second thread, and then exited with 0,
was recorded as a success. All six test programs showed it. A tracer hears only of signals that are delivered to a traced thread.

| Option | Verdict |
|---|---|
| Trace every thread of a process that catches it | Chosen. Another thread now takes a process's signal a little more often, as it always might. |
| Refuse those calls with seccomp | Breaks programs that work today. |
| Follow every system call of a process that blocks it | 44 µs a call in place of 0.3, also for children that only inherited the mask. |
| Follow each such thread for 2,000 calls, and further only if it asks for signals | Chosen: 0.1 s, once, for the others. |
| Also follow 100 of the others' calls each second, and look at any SIGTERM that is pending | Chosen. Giving up for good missed every program that blocks the signal, starts slowly and then polls. |

That left gaps, and [was replaced](outside-signals.md).

## Earlier figures
By `python -m drills.bench.COMMAND`, on a shared 32-core AMD EPYC VM at loads of 20 to 45 unless stated. Why the idle agent was
58 MiB at 9a85520 was not traced.

| `COMMAND` | Commit | Measure | Result | Target |
|---|---|---|---|---|
| `owners reclaim` (4 runs of 7) | a642882 | From starting `host reclaim` to the job killed | Median 19 to 26 ms, worst 29 | 0.1 s |
| | | The same with every core busy | Median 18 to 28 ms, worst 59 | 0.1 s |
| | | To its 1 GiB freed | Median 0.11 to 0.14 s, worst 0.30 | 2 s |
| | | The same with every core busy | Median 0.13 to 0.23 s, worst 0.38 | 2 s |
| The same with jobs traced (1 run of 7, load 80) | e5a7acb | To the job killed; to its 1 GiB freed | Median 30 ms, worst 45; median 0.21 to 0.35 s, worst 0.38 | 0.1 s; 2 s |
| `waits idle` (4 runs, load 3 to 8) | 0bfccf3, 8c26920 | Idle agent, fresh | 45 MiB, 28 of them private; 0.10 to 0.15% of a core | 60 MiB; 0.5% |
| | | After running and holding jobs | 59.9 to 60.2 MiB, 38 of them private; 0.10 to 0.15% of a core | 60 MiB: **missed twice**; 0.5% |
