# 4211: one process runs while the others are still parked

State: fixed.

**Found by** independent testing with outside programs. Just after a restore, a parent found no reader at its workers' FIFOs.

**Cause.** Processes were let go in the order of their tree, and a FIFO counts a reader only while that is in `open`.

**Fix.** Threads whose waiting others can see go first: those in `open`, `semop` and `mq_receive`. The rest follow once those sleep in their calls again.

**Test.** `tests/snapshot/test_unharmed_waits.py`.

**Cost.** The pause lasts until each such thread has had a CPU. One that gets none for 2 s is waited for no longer.
