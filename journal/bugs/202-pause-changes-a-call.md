# 202: a pause of the host changed what a call returned

State: partly fixed.

**Found by.** The journal, and then independent testing of the runtime. After `local pause`, a write of 1,000,000 bytes returned 65,536, and
`sigtimedwait` made up a signal. The jobs succeeded.

**Cause.** SIGSTOP wakes every thread. A transfer that has begun returns short, and some waits fail with EINTR. A checkpoint mends those,
but nobody saw a stop from outside.

**Fix.** Process 1 takes SIGCONT from outside as it takes SIGTERM, and the instance is lost. That alone would cost every paused runner its
unsaved work. So `local resume` and the drills look at each stopped thread's registers first (`freezer/waking.py`). If no call was cut they
queue the signal, and process 1 lets that pass.

**Wrong turns.** Having the agent freeze its jobs before it stops would leave sleeping threads to wake and run on. Mending the calls needs a
tracer that stays until they end. The agent cannot look for itself, as it is continued last.

**Cost.** Any other SIGSTOP of a whole sandbox now sends its job back to its checkpoint, and so does `local pause` of a job that waits in
`epoll`. A virtual machine's pause sends no signal, and costs nothing.

**Test.** `tests/runtime/test_paused_sandboxes.py`.

**One inner process.** A stop that spared process 1 was still unseen, as [the kernel's witness](201-signal-for-one-process.md) held stops to be harmless. It now notes them. A stranger's SIGCONT
for process 1 clears the note, since process 1 then judges that pause. Clearing it from the agent was dropped: the agent wakes before process 1 has reported, and would lose sound jobs.
A tool such as `cpulimit`, aimed at a job's process, now costs the instance.

**Left open in 0.4.0.** An agent without that witness does not see such a stop.

So is the cost above, which a second reading found to break the promise of progress. The drills hide it, as they continue a host with `wake`. Six hosts were paused for 1 s, four times, in the pool of
`promises.toml`. With a plain SIGCONT, 13 instances were lost and the checker failed. With `wake` none was, nor at f0639de with a plain SIGCONT (one run each). No answer was wrong. An expected failure shows it.

## In 0.5.0

An agent that cannot see a stop of one process [takes no jobs](../safe-hosts.md) unless the administrator allows it. That ends the wrong answer.

**Still open.** A plain SIGSTOP and SIGCONT of a whole sandbox costs its instance.

With no sandbox, a stop of 0.1 s changed four of eight waiting calls. A long `write` returned 65,536, and `epoll_wait`, `sigtimedwait` and a `recv` with a timeout failed. `sleep`, `read`, `poll` and `select` went on.
Process 1 is stopped too, and by the time it hears of the pause the job's threads have run on, so it cannot tell which kind they were in. Sparing the job would bring the wrong answers back.

## A pause during a snapshot

We aimed 450 pauses, made as `local pause` and `local resume` make them, at the dumps of a job of five processes. 378 did no harm and 71 cost the instance. One left a process stopped a second later, with the instance
not lost, and such a job would never end. CRIU repeats a stop that it has seen, which is the likely cause: see [2631](2631-a-composed-job-never-ended.md).

## A lasting tracer

A traced thread stays stopped after SIGCONT until its tracer lets it go. [An experiment](../../experiments/stop_tracer.py) traces every thread of a job from the agent, and mends its calls as a checkpoint does. The job's processes were stopped for 0.1 s.

| Case | Result |
|---|---|
| A write of 1,000,000 bytes; `epoll_wait` | Both right |
| A program built with `-fsanitize=address`; `strace` | Both fail, as a thread can have only one tracer. |
| A snapshot | Declined, as the engine cannot trace the job. |
| A restored job | It hangs, as process 1 cannot trace it to send it into the shim. |

The last two could be mended by handing threads over. The second cannot, and it fails sound jobs with no fault, while the bug costs only unsaved work. So the tracer was left out.

**Not built.** BPF could note each call's result just before a stop. That hook runs at every system call of the machine, the owner's too.
