# 4114: Uncommon states were called saved, and restored nowhere

State: fixed. A job that reserves both of the shim's places is declined.

Found by independent testing of snapshots and programs, and with outside programs.

| State | Cause | Fix |
|---|---|---|
| A sealed memfd that is mapped | The seal is refused if a mapping could be made writable. | It is mapped through a read-only descriptor. |
| `PR_SET_KEEPCAPS` | CRIU sets all secure bits at once, which needs privilege. | That bit is set by itself. |
| A read-only System V segment | It could not be filled. | It gets its mode last. |
| A timer that is aimed at an ended thread, or counts an ended process's time | The kernel makes no such timer. | It comes back as one that notifies nobody. Setting the second kind then succeeds, where it had failed. |
| A socket that a thread owns | Threads are made after files. | Process 1 sets the owner afterwards. |
| A terminal whose foreground group has ended | No process has that number. | A child takes it for a moment. |
| A process's open `fdinfo` of a descriptor that it has closed | There is no such file. | The number is lent for the open. For another process's, see below. |
| A watch on a link, and a sparse segment | | Mended with 4217 and 4104. |

A reservation of addresses may cover the shim's. Stored snapshots fix that place, and the job may write to any page that it has reserved. So the shim is built a second time, for 256 GiB, and such a job gets that one from its first restore on. A job that covers both is declined. The second place is in AddressSanitizer's shadow, so by reading, such a job could no longer start a program that was built with it.

**Another process's `fdinfo`.** Process 1 lists those numbers, and their owner holds them until every process has opened its files.
Three such files then came back through two rehearsals and restores, in 16 of 16 runs, and the tests of released snapshots and random states passed. It changes the engine's every restore, and was ready too late to be tested independently, so it came only with 0.6.0.

Tests: tests/snapshot/test_once_unrestorable.py and test_proc_files.py.
