# 2931: a snapshot's pause can use up a program's own timeout

State: partly fixed. It can still fail a sound job, or change its answer.

**Found by** [a test of Open MPI](../tests-that-failed-by-chance.md) under constant dumps, twice. `mpirun` said that a rank had not finalized, and exited with 1. On a real pool, independent testing saw a job succeed with 2 tasks of 200 timed out.

**Cause.** A job's monotonic clock runs on while it is frozen. So one process can time out on another, though neither has run. A segment on loopback that is dropped in the pause also seems to come later than the pause's end.

**Tried.** Linux refuses new offsets for a time namespace that has had a process (EACCES), and a new namespace for a process with threads (EUSERS). So only a restore can set the clock back.

**Not tried.** A job could be restored in place after a long pause. The shim could subtract the pauses from what a program reads, but would also have to shift each absolute deadline that it gives the kernel, and a job has no shim before its first restore.

**Test.** An expected failure in `tests/snapshot/test_letting_go.py`.

## A wait that began afresh

This part is fixed. Independent testing of jobs' ends saw a `poll` of 10 s end after a sleep of 13 s.

**Cause.** Linux does not say what is left of most timeouts, so the first snapshot that met one started it again.

**Fix.** Just before it interrupts a thread, the engine reads from /proc's `sched` when that last ran. The time is believed only if the thread has not slept again by its stop. A kernel without that file behaves as before.
A thread that wakes in those microseconds, and is stopped on its way into another timed call, would end that one early. We have not seen it.

**Test.** `tests/snapshot/test_unharmed_waits.py`.

**Cost.** Four reads of /proc and a change of CPU for each waiting thread, in the pause.
