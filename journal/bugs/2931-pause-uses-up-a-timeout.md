# 2931: a snapshot's pause can use up a program's own timeout

State: open. It can fail a sound job.

**Found by** [a test of Open MPI](../tests-that-failed-by-chance.md) under constant dumps, twice. `mpirun` said that a rank had not finalized, and exited with 1. No run on a real pool has met it.

**Cause.** A job's monotonic clock runs on while it is frozen. So one process can time out on another, though neither has run. A segment on loopback that is dropped in the pause also seems to come later than the pause's end.

**Not tried.** Linux fixes a time namespace's offsets once it has a process, so only a restore can set the clock back. The shim could subtract the pauses from what a program reads, but would also have to shift each absolute deadline that it gives the kernel.

**Test.** An expected failure in `tests/snapshot/test_letting_go.py`.
