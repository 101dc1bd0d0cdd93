# 4213: A restored job deadlocks at the deadline of a wait that has ended

State: partly fixed.

**Found by** independent testing of snapshots and of jobs' software. Plain Python under Debian 13's C library, and programs of musl, stood still after a restore.

**Cause.** At a wait's deadline the agent traces the thread, to see whether it still waits. If the thread was just then in a trapped call, it could not stop until process 1 answered. Process 1 could not trace it, saw no tracer (one outside its namespace is shown as 0), and tried again for ever. Those libraries made that likely, since the shim could not rewrite their `open`, and so every one was trapped.

**Fix.** Whoever traces the thread first has it. Process 1 answers "restart the call" once the thread is in state D. The kernel puts that wait in that state only when a stop or a signal is pending, so it acts on the answer and the program never sees it. The shim also rewrites the call that glibc 2.41 makes in programs with one thread.

**Rejected.** Looking at the thread's call before tracing it only narrows the race. Answering at once could hand the program the kernel's own error 513, between the agent's seizure and its request for a stop.

**Test.** `tests/snapshot/test_trapped_threads.py`.

**What is left** is only slowness. musl, and glibc 2.41 with threads, make `open` at a place that their cancellation knows by its address. Rewriting it could lose a cancellation, so each `open` there is still trapped.
