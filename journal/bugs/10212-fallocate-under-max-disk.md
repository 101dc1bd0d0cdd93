# 10212: one job's `fallocate` had another user's job killed

State: fixed.

**Found by** independent testing of jobs that share a host. A job with `disk = 100MB` and `max_disk = 100GB` took 3.8 GB in one call, of a host that lends 1. Its neighbour's `disk` was then no longer free, and the neighbour was sent back.

**Cause.** Process 1 compared the call with a number that it was given at its start, and that was the maximum. It also judged each call alone, so many calls in a row could do the same with no `max_disk`.

**Fix.** Process 1 knows no limit now. It holds the call and asks the agent, which adds it to what the job has, and asks the host for more as for any excess. A call that still does not fit ends the job before it takes anything.
One exception keeps a job's work: a call no larger than the whole limit may pass it once, if that takes no room that another job was given. The job is then saved and held, as it would be for writes.

**Weighed.** Saving the job while its call is held. A thread that waits for seccomp's answer cannot be stopped for a snapshot.

**Cost.** Each call of 64 MB or more waits for the agent (0.86 ms for 0.41, in one run of 200), and near the limit for a walk of the directory. A job whose call its host cannot give goes back to its last save before it moves.

**Tests.** `tests/runtime/test_refused_writes.py`.
