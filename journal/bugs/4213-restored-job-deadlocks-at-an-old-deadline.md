# 4213: A restored job deadlocks at the deadline of a wait that has ended

State: fixed.

**Found by** independent testing of snapshots and of jobs' software. Plain Python under Debian 13's C library, and programs of musl, stood still after a restore.

**Cause.** At a wait's deadline the agent traces the thread, to see whether it still waits. If the thread was just then in a trapped call, it could not stop until process 1 answered. Process 1 could not trace it, saw no tracer (one outside its namespace is shown as 0), and tried again for ever. Those libraries made that likely, since the shim could not rewrite their `open`, and so every one was trapped.

**Fix.** Whoever traces the thread first has it. Process 1 answers "restart the call" once the thread is in state D. The kernel puts that wait in that state only when a stop or a signal is pending, so it acts on the answer and the program never sees it. The shim also rewrites the call that glibc 2.41 makes in programs with one thread.

**Rejected.** Looking at the thread's call before tracing it only narrows the race. Answering at once could hand the program the kernel's own error 513, between the agent's seizure and its request for a stop.

**Test.** `tests/snapshot/test_trapped_threads.py`.

## The slow `open`

**Cause.** musl, and glibc 2.41 with threads, make every call that can be cancelled at one place, which their handler knows by its address. The shim left it alone, so each `open` there was trapped.

**Fix.** It is rewritten. Its stub sends all but `open` and `pread` straight back. The cancelling signal's handler finds a thread that is in the stub, or waiting in the shim, at the library's own address ([4210](4210-the-shim-shows.md)).

**Test.** `tests/snapshot/test_whole_shim.py`.

**Cost.** Two jumps for each such call. Under glibc 2.41, a cancellation that arrives in the few instructions between the stub and the shim's `open` acts only at the next call.
