# Signals from outside

Rule 12 says that a kill from outside is no end of the job's own. Version 0.2.0 looked ten times a second for processes that
took SIGTERM, and traced those. Its manual admitted three gaps, in each of which half-done work could pass for a success.

Writing tests for them showed that the class was wider. `worker | tee log` exits with 0 when `earlyoom` kills the worker, and
`worker || exit 1` turned the same kill into the job's failure. A signal sent by `tgkill` or `sigqueue` was never a stranger's.
Of the first 32 tests in `tests/runtime/test_outside_signals.py`, 21 fail on 4dd07d3.

## Options
Only the last was built. The rest fell on paper.

| Option | Verdict |
|---|---|
| Make job processes unable to be signalled | Root and `earlyoom` may signal anything, and a user owns their user namespaces. |
| A sentinel that shares the signal | Only a thread of the same process does, and a static program cannot be given one. |
| Watch the senders, with BPF, audit or tracepoints | Needs privileges that an agent may lack. |
| No tracer: keep SIGTERM blocked, and act out the job's own signals by seccomp notification | Running a handler still takes ptrace, and `sigprocmask` is a hot call. |
| Attach at a seccomp notification, when a handler is set | Closes the windows, but not a child's death. A signal can also make a notified call fail with EINTR. |
| Trace from birth, with a filter for the calls that take a signal undelivered | Chosen. There is no window, no polling and no guess. |

So the wish to be rid of ptrace was not met: nothing else tells an unprivileged process that a handler is about to run.

- **SIGKILL names no sender.** The filter notes the job's own as they are sent, and any other is a stranger's. The victim is
  judged as it begins to exit, while its pipes are open. Judged at its death, its reader could have offered a safe point first.
- **There are more ways to send it than we knew.** A review found `pidfd_send_signal` on a folder of `/proc`. Looking on, we found
  its flag for a group, its numbers for the caller itself, and `pthread_sigqueue`. Each made the job's own kill a stranger's.
- **A note must outlive its process.** A zombie that its parent never reaps is reported again as an orphan. The first version
  took that for a stranger's kill, in 53 of 250 runs of one test.
- **A debugger is not lent a process.** While it held one, the filtered calls would fail with ENOSYS, and a `sigwait` that
  fails looks much like a request to stop.
- **A freeze stops the tracer first,** which then cannot spread a stop over threads, or let a child out of `vfork`. So each thread
  is sent its own SIGSTOP, and the tracer is woken for a parent that is stuck.

## The cure made a wrong answer of its own
The kernel discards an ignored signal, unless its target is traced. We knew that this made `epoll_wait` fail, and thought no
further. A review found that any child's end also cut its parent's blocked `write` short: `python3 -u` printed 65,537 bytes of a
million, and exited with 0.

| Option | Verdict |
|---|---|
| Keep SIGCHLD blocked for the job | Every mask that the job saves and restores would have to be edited. |
| Reap a child only when its parent waits | The tracer can no longer wait for any process, and another thread may be the one that is woken. |
| Stop at every large write | Two stops for each 8 KB that Python writes to a file. |
| Rewind the call, run its rest, and add up the counts | Chosen. |

That also mended a fault of 0.2.0, whose freezes cut writes short: in four runs of 30 writes under checkpoints, 3 to 13 were
short then, and none now. A second review found five more faults in the rewinding.

| Fault | Cure |
|---|---|
| A handler that was set after the tracer had looked ran inside the rewound call, and garbled the stream. | The tracer drops the signal that it has found ignored. |
| A thread's `exec` took over the first thread's saved registers: 26 of 346 children crashed. | Stop at `exec`, and forget both. |
| A wait restarted with its whole timeout made `asyncio.sleep(2)` take 3.8 s. | Such waits fail with EINTR, which event loops expect. We had thought a late timeout the lesser harm. |
| The rest of a `recvmsg` dropped a descriptor. | It returns short instead. |
| A signal wakes one thread and another takes it, so the first never stops. | For a child's end, which the tracer itself announces, all the parent's threads are stopped. For other ignored signals there was none [at first](#watching-the-threads-after-such-a-signal-kept): 74 of 410 raw writes were short under a flood of SIGWINCH, against none on 4dd07d3. |

A flood from a timer later showed a sixth. When the kernel restarts a call itself, it puts the call's number where the result was.
If a second signal stopped the thread just then, the tracer took `write`'s number, 1, for a count, and rewound it again, into the
middle of an instruction. 4 of 60 real runs crashed on 4469768, and none of 120 on 01bf5fe, which looks at the next instruction first.

arm64 and riscv put a call's result where its first argument was, so the descriptor is gone when the tracer looks. Neither had
ever run a job. They are now refused, as is a host that forbids ptrace or seccomp.

## Discarding the job's own ignored signals: tried, and not kept
The filter stopped every `kill`, `sigqueue` and `pidfd_send_signal`. The tracer skipped one whose single target had several
threads, ignored the signal and did not block it, as an untraced kernel would. That took 15 lines.

One thread wrote 1 MB to a slow pipe 400 times, while three others changed their signal masks without pause, which invites the
theft. One real run of each, at a load average of about 45 on 32 cores:

| Short writes of 400, under a flood of | The tracer of 4469768 | With the skip |
|---|--:|--:|
| Nothing | 0 | 0 |
| SIGWINCH, sent to the process | 250 | 0 |
| SIGWINCH, sent to its group | 279 | 256 |
| An ignored SIGALRM, from a timer | Crashed (see above); 218 to 273 in nine more runs | 231 |
| A child's stops and continuations | 223 | 232 |
| The cost of a signal to a handler | 39 µs | 79 µs |

It closed one way of four, so the manual's limit would have stayed, and every job that signals would have paid. Nor was it
plainly right: during `sigtimedwait`, `/proc` shows the awaited signals as not blocked, and a skip would lose one unless the tracer
allowed for that. Holding the target's threads during the call was not built. It would reach groups, but neither timers nor a child's
stops, and would make every thread's timed wait fail with EINTR. Stopping at every large write is the only whole cure that we know.

## Watching the threads after such a signal: kept
We had been asking how to stop the theft. But a thread that already stops at its calls needs no signal to be seen. So an ignored signal that
could be stolen now makes all the process's threads stop at their next 64 calls. A blocked thread makes none, and so stays watched for free.

| Short writes of 400, under the same floods | To the process | To its group | A timer | A child's stops |
|---|--:|--:|--:|--:|
| Before, one run | 294 | 256 | 271 | 270 |
| A first version, two runs | 0, 0 | 0, 0 | 0, 0 | 0, 1 |
| As kept, three runs | 0 | 0 | 0 | 0 |

The first version read the signal masks at every signal, and a handled one cost 160 µs. It now looks first at the number of threads and the kind of
signal, and costs 86 to 92, against 111 before in the same noisy minute. **It is not a whole cure:** the first signal finds nobody watched, and so does one after a lull.
Watching for good would close the second gap, but every checkpoint stops and continues a job's children, so every threaded parent would pay at every call.

## Costs
A signal to a handler took 47 to 94 µs against 4, and starting a program 2.1 to 5.3 ms against 1.8 to 4.0. A job that computes is cheaper than it was, since process 1 sleeps until
something happens: the ten looks a second took 0.4% of a core. Each start costs about 20 ms more, as process 1 compiles more code. A job that
starts many threads or programs pays for several stops at each. The worst is a parent with many threads, all of which stop at a child's end:
with 300 idle ones, a child cost 17.9 ms against 3.0.


## Removing the tracer
Everything above describes 0.3.0. Tried with real programs, the tracer made those that fork or take signals 1.3 to 1.5 times slower, changed what calls returned when
nothing had failed, and ruled out debuggers, `io_uring` and arm64. Every job paid that, to notice one thing: somebody picking off an inner process by hand, who could
falsify the job anyway. So we asked what each real killer does. The tracer still runs as `python -m experiments.tracer`.

| Killer | Whom it signals | What notices |
|---|---|---|
| A shutdown, a logout, a stopped service, systemd-oomd | Every process of a cgroup or a user | Process 1. It waits 20 ms after the job's end, in case the sweep began with the youngest. |
| The kernel's, earlyoom | The highest `oom_score` | Process 1, which has the highest. |
| The kernel's, in a cgroup around the agent | The highest, but as a share of that cgroup's limit, so often the worker | That cgroup's count of kills, read at each capture and at the end. |
| earlyoom with `--prefer` or `--sort-by-rss` | The worker | The agent ends the job itself, 2% of memory before that program would act. |
| A suspend | Nobody, but its freezer cuts blocked writes short | The gap between two clocks. |

- **The decoy is process 1 itself.** A separate one could be killed by the job's own `kill -9 -1`, and somebody would have to notice its death before the
  next victim's. The job cannot signal process 1, and when it dies the kernel kills the rest.
- **A second victim must still be the job,** since process 1 frees almost nothing. A score is the adjustment plus the share of memory in thousandths, so the job gets
  990 less twice its limit's share. In 0.3.0 all had 1000, which made the largest worker the first victim.
- **An end during low memory** was the obvious rule, and we dropped it. By the time of the end, the victim's memory is free again. And a job that rightly fills a small host would never be
  allowed to finish. So the agent stops first, and only where it has found earlyoom or nohang running, at the levels on earlyoom's command line.

`python -m drills.earlyoom` sets earlyoom 1.7 on a job that exits with 0 on SIGTERM, and on a pipeline. All eight trials were noticed: four by process 1 alone, and
four with `--prefer` by stopping first. With `--prefer` and the agent unaware, both jobs succeeded falsely, so each part is needed. That gap remains for up to five minutes after such a killer is started,
and for one that has another name or is hidden by `hidepid`. In a cgroup of 300 MB, the kernel killed a pipeline's worker, the script went on to exit with 0, and the count made it a loss.

One test of the tracer had demanded more than Linux gives: a thread that spawns children blocks signals for a moment, and the kernel then cuts a sibling's `send` short, 12 times of 12 outside any sandbox.
The wait of 20 ms and a [new process id](seen-machine.md) cost more than not loading the tracer saves: a start and exit took 124 to 128 ms, against 97 to 113 ms, at a load average of 60.
