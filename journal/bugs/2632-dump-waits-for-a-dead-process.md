# 2632: a dump waited for a process that had ended

State: open.

**Found by** `go build` in `drills.unchanged`, which stalled in three runs of three on busy cores. In the third, the engine was in `wait4`, and all three threads of one process were zombies that it traced.

**Cause.** The engine seizes a process's other threads before the first, and then waits for the first. If the process exits in between, the kernel tells of the first thread's end only once the tracer has collected the others.
The rest of the job stays frozen, and the agent breaks a dump off only after 270 s.

**Cure.** When the wait has timed out, after 10 s, collect the threads that have died. The snapshot is then declined and tried again. Polling would spare those 10 s too, but would change every dump.

| Without a pool, four loops that each start a process of 31 threads for 2 ms | Dumps | Outcome |
|---|--:|---|
| Before | 80 | The last hung. |
| With the cure | 117 | Two took about 10 s, and the job went on. |

With it, Go was identical after ten restores, in one run. No test forces the race.
