# Nice 19, and not SCHED_IDLE

With the tracer gone, a Go program and a timer-driven C program ran within 2% of their time outside, but a pipeline that forks took 17% longer
(three runs of `python -m drills.bench.slowdown` at 28df7ed, on a quiet 32-core VM). We suspected the namespaces and mounts. But the pipeline's CPU time had risen
by only 2%, so it was waiting for something.

`python -m experiments.priorities` runs it under each part of the sandbox alone:

| Against the plain pipeline | At a load average of 50, five rounds | At 22, seven rounds |
|---|--:|--:|
| Nice 19 | -2.4% | -2.2% |
| Namespaces and mounts | -2.5% | -1.5% |
| Both | +0.2% | -2.4% |
| Nice 19 and SCHED_BATCH | +10.6% | -1.1% |
| Nice 19 and SCHED_IDLE | +9.8% | +12.2% |
| That, with namespaces and mounts | +10.9% | +16.6% |

So it is SCHED_IDLE. The kernel counts a core that runs only such processes as free, and so probably puts a pipeline's children on their parent's. We did not trace that.
Without it, the pipeline in the real sandbox took 0.0% and 0.4% less than outside (two runs of 13 pairs, at a load average of about 20 on 32 cores). With no core free,
at a load average of 53, the three programs took 16 to 157% longer, as they give way to everything else.

Jobs now run at nice 19 alone. What the owner pays for that was measured against one busy process on the same core, twice each:

| The job | Its share, at nice 19 | With SCHED_IDLE | The owner's median wakeup, at nice 19 | With SCHED_IDLE |
|---|--:|--:|--:|--:|
| In its own session at nice 19, as a job is | 1.4% | 1.6 to 1.7% | 67 to 91 µs | 89 to 98 µs |
| In the owner's session | 1.4 to 1.5% | 0.3% | 68 to 93 µs | 91 to 95 µs |

Where a session or a cgroup sets the job apart, its policy never counted against the owner. Only where neither does, it now takes about 1% more of a core that the owner wants.

## With the filter for exit 85

22fa25f, which has no seccomp filter, and d95e56d took turns on a quiet machine of 32 cores. Each figure is the median of three pairs, in % over the run outside.

| | Pipeline | Go | C with a timer |
|---|---|---|---|
| Without the filter | -2.4; 1.4; 5.8 | 7.4; -3.4; -0.9 | -0.5; -1.0; 0.3 |
| With it | 3.0; 3.0; 1.9 | 8.4; 0.3; 7.1 | -2.5; -2.4; 0.1 |

Three pairs are too few for Go, whose quartiles were 15 to 40 points apart in most runs. Nine pairs with the filter, on a busy machine, gave 3.5, -0.2 and 0.3.
