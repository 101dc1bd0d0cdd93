# 2632: a dump waited for a process that had ended

State: fixed.

**Found by** `go build` in `drills.unchanged`, which stalled in three runs of three on busy cores. In the third, the engine was in `wait4`, and all three threads of one process were zombies that it traced.

**Cause.** The engine seizes a process's other threads before the first, and then waits for the first. If the process exits in between, the kernel tells of the first thread's end only once the tracer has collected the others.
The rest of the job stayed frozen until the agent broke the dump off, after 270 s.

**Fix.** The engine collects such threads as they die, in a handler of SIGCHLD.
A first cure collected them once the wait had timed out. A second polled, but left [an `exec`](3011-exec-in-a-thread-meets-a-dump.md) to hang.

| Without a pool, four loops that each start a process of 31 threads for 2 ms | Dumps | Outcome |
|---|--:|---|
| Before | 80 | The last hung. |
| Collecting after the timeout | 117 | Two took about 10 s. |
| Polling | 172 | None stalled. |

82 of those 172 met a process whose first thread had ended and whose others were ending. Such a snapshot is declined, and tried again.

**Test.** `tests/snapshot/test_letting_go.py` holds the first thread in `vfork`, and kills the process once the engine has seized it.
