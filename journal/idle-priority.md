# Nice 19, and not SCHED_IDLE

With the tracer gone, a Go program and a timer-driven C program ran within 2% of their time outside, but a pipeline that forks took 17% longer
(three runs of `python -m drills.bench.slowdown` at 28df7ed, on a quiet 32-core VM). We suspected the namespaces and mounts. But the pipeline's CPU time had risen
by only 2%, so it was waiting for something.

`python -m experiments.priorities` runs it under each part of the sandbox alone:

| Against the plain pipeline | At a load average of 50, five rounds |
|---|--:|
| Nice 19 | -2.4% |
| Namespaces and mounts | -2.5% |
| Both | +0.2% |
| Nice 19 and SCHED_BATCH | +10.6% |
| Nice 19 and SCHED_IDLE | +9.8% |
| That, with namespaces and mounts | +10.9% |

So it is the policy. Under either, a process that wakes does not preempt the one that woke it, and the kernel also counts a core that runs only SCHED_IDLE
as free for the next child. We did not separate those two.

Jobs now run at nice 19 alone. What the owner pays for that was measured against one busy process on the same core, twice each:

| The job | Its share, at nice 19 | With SCHED_IDLE | The owner's median wakeup, at nice 19 | With SCHED_IDLE |
|---|--:|--:|--:|--:|
| In its own session at nice 19, as a job is | 1.4% | 1.6 to 1.7% | 67 to 91 µs | 89 to 98 µs |
| In the owner's session | 1.4 to 1.5% | 0.3% | 68 to 93 µs | 91 to 95 µs |

Where a session or a cgroup sets the job apart, its policy never counted against the owner. Only where neither does, it now takes about 1% more of a core that the owner wants.
