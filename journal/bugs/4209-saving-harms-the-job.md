# 4209: saving harms the running job

State: partly fixed.

**Found by** independent testing of snapshots.

| How it showed | Cause | Fix |
|---|---|---|
| An undumpable process's write returned 65,536. | /proc refused an agent that is not root, and any error was read as "nothing is left". | Memory and descriptors are reached by calls that need only a tracer's rights. Any other error loses the instance, unless the thread is dead or the call's memory is bad. |
| A raw terminal's read returned fewer than VMIN bytes. | It was not known as a transfer. | Its rest is read, with `poll` for the timer between bytes. |
| A writer made a plain file in place of a FIFO that had been moved. | A restarted `open` looks its path up again. | The snapshot is declined before any thread is touched. If the FIFO moves just after that look, the instance is lost. |

**Test.** `tests/snapshot/test_unharmed_waits.py`.

**Cost.** A job is not saved while it waits at a FIFO that has moved.

**Still open.**

- Linux does not show which FIFO a thread is opening, so another FIFO that has taken the name passes for it.
- An agent that is not root lends itself the right to read a file or folder that its owner may not, which changes the ctime. Reading from inside the job's user namespace would avoid that, and has not been tried.
