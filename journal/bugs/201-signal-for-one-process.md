# 201: a killed worker, or a slow shutdown, passed for the job's own end

State: a limit for an agent without rights, as in a local pool that is not root's. What is left is a [known issue](../../README.md#known-issues).

**Found by** independent testing of the runtime. `worker | tee log` succeeded after 3 of 40 steps when the worker was killed, and so did a program that
exits with 0 on SIGTERM when a shutdown reached it 0.3 s before the rest. The drill had been changed to send only what the design caught.

**Cause.** Since [the tracer was removed](../outside-signals.md), process 1 was the only witness, and waited 20 ms for its own signal.

**Fix.** `host/runtime/signal_watch.py` loads three small BPF programs, once for each agent. Two keep a table of each sandbox's threads. The third runs at
`signal_generate`, before the target can take the signal, and notes any sender outside the sandbox but the agent. The note is read at each freeze, at the end and at each look
at the limits. Nothing stops or wakes the job, so the tracer's wrong answers cannot return. Without that witness, process 1 now waits for half the run's length, up to 2 s.

| Also weighed, on paper | Why not |
|---|---|
| The process connector, or a pidfd's exit information | They show a death, but neither its sender nor a signal that is handled. |
| Noting the job's own `kill` by seccomp | A handed-over call fails with EINTR if a signal arrives. In dash's `kill $a $b`, the first death's SIGCHLD would do just that. |
| The tracer, for agents that are not root | It rules out debuggers, `io_uring` and arm64, the freezer could not hold a traced thread, and its cure for short writes was never whole. |

A job's own timer fires on whichever thread is running, so it looks like a stranger. The signal's code would tell, but the helpers that read kernel memory are only for programs under the GPL.
A sender's details lie on its own stack and a timer's do not, so the program compares two addresses.

**The service.** The first fix needed root, which the service is not. Its unit now lends `CAP_BPF` and `CAP_PERFMON`. The agent loads the programs before it
reads its folder or has a thread, and then drops both, which bubblewrap would refuse anyway. From Linux 5.19 the tables stay usable without them. The table of threads is
write-only for the agent, since its keys are the kernel's addresses. In a local pool run by an ordinary user, `worker | tee log` succeeded cut short when its worker was killed. With the
same hosts started as the unit starts them, it was restored and exact. `setpriv` stood in for systemd, which has only checked the unit's text. An installed unit must be written anew.

**Left open in 0.4.0.** An agent that an ordinary user starts, and the service before Linux 5.19, still miss a signal for an inner process alone, and a shutdown that takes over 2 s to reach process 1.
Every way without rights has to tell the job's own `kill` from a stranger's. Handing `kill` over by seccomp was tried for that: in 300 rounds of dash's `kill -9 $a $b $c`, 31 calls failed
with EINTR, against none without the filter. That would be a new wrong answer in jobs that nobody disturbs, so it was dropped. Only a tracer is left to try.

**Cost.** Each agent's programs run at every fork, exit and signal of the machine, which made a job of 20,000 brief commands take 16.4 s for 14.4 (medians of three; the other fixes are in that too), and its table takes a few MB. Without root, each exit of the command takes up to 2 s longer.

**Tests.** `tests/runtime/test_strangers_signals.py`, with an expected failure for the open part, and `test_service_witness.py`. The drill `promises-signals` aims at single processes again: in one run, all 22 signalled jobs ended right.

## In 0.5.0

An agent that cannot see such signals [takes no jobs](../safe-hosts.md) unless the administrator allows it. The expected failure gave way to `tests/host/test_safeguards.py` and `tests/site/test_site_unsafe_hosts.py`.

Independent testing of jobs' ends then showed it in a local pool, which lets such hosts in. The tracer is still untried. The expected failure is back, in `tests/runtime/test_strangers_signals.py`.

## A tracer was tried

`strace -f --seccomp-bpf`, stopping only at the calls that send signals, stood in for it. Under it a child's end cut its parent's blocked `write` to 65,536 bytes of a million, which it does not otherwise, and nothing else could trace the job.
So it gives wrong answers in jobs that nobody disturbs, and the engine and the freezer could not hold them. It was dropped.

## Failed writes

Every host now [asks its file system](../asking-the-disk.md) about writes that failed on their way to the disk, which needs no rights. What an unsafe host still misses is a signal for an inner process, and a disk that was full only between two looks.
