# 4215: `local resume` hangs on a restored job that handles SIGCONT

State: fixed.

**Found by** independent testing of snapshots.

**Cause.** To keep the handler from running, `wake` traces a thread and waits for it to stop. Children go first. A thread in a trapped call cannot stop until process 1 answers, and that was still paused.

**Fix.** A stopped thread is preferred. If there is none, one is seized at once, but awaited only after all the rest have woken. Process 1 then lets it go as in [4213](4213-restored-job-deadlocks-at-an-old-deadline.md).

**Test.** `tests/snapshot/test_trapped_threads.py`.

**Cost.** None.
