# 4209: saving harms the running job

State: partly fixed.

**Found by** independent testing of snapshots.

| How it showed | Cause | Fix |
|---|---|---|
| An undumpable process's write returned 65,536. | /proc refused an agent that is not root, and any error was read as "nothing is left". | Memory and descriptors are reached by calls that need only a tracer's rights. Any other error loses the instance, unless the thread is dead or the call's memory is bad. |
| A raw terminal's read returned fewer than VMIN bytes. | It was not known as a transfer. | Its rest is read, with `poll` for the timer between bytes. |
| A writer made a plain file in place of a FIFO that had been moved. | A restarted `open` looks its path up again. | See below. If the FIFO moves just as the dump begins, the instance is lost. |

**Test.** `tests/snapshot/test_unharmed_waits.py`.

## A FIFO that has moved

Linux does not show which FIFO a thread is opening. But the scheduler says when the wait began, a FIFO that was born later cannot be the one, and a move leaves a ctime. If just one older FIFO has moved, the `open` is made again with its new path, under a tracer, after a dump and after a restore. If no older one is left, the thread waits for a signal, as it would have. Otherwise the snapshot is declined.

**Rejected.** Opening the other end would tell for certain, but it ends the wait, and no tracer can catch a call's end without first interrupting it.

**Cost.** While such a wait lasts, each snapshot walks the job's folders up to four more times.

**Still open.** The times mislead if the awaited FIFO is deleted and an older one is moved, or given another mode, during the same wait. A new FIFO that takes the name within 20 ms of the wait's start passes for the first.

## Locked files

A capture opens a file or folder that its owner may not read through a small process in a user namespace, and changes no mode. Root's changes none either.

**Cost.** One more process in each capture of a job that has such a file.

**Still open.** That cannot serve a folder that has names in it and may not be searched. Linux checks the right at each look-up, whoever opened the folder, so the whole capture would have to run in the namespace. An agent that is not root still changes that folder's ctime.
