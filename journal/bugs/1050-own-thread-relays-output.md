# 1050: output was lost in a pipe that a thread of the same process reads

State: fixed.

**Found by** independent testing of ordinary jobs. A program that captures its own descriptor 1, as `wurlitzer` does, lost 4 lines of 60 in three restores.

**Cause.** A pipe was looked at only if another process read it.

**Fix.** If a process with threads alone can read its stdout or stderr, the host waits until that is empty and a thread waits for more. Otherwise it declines.

**Weighed.** Declining always, as for an unknown filter, would stop the saves of every job under a library that copies its console. The thread is the program's own, like its buffers, and must flush what it passes on.

**Cost.** A relay that sleeps between looks, and never waits on the pipe, is declined.

**Test.** `test_output_that_a_thread_of_its_own_passes_on_is_awaited` in `tests/runtime/test_output_in_transit.py`.
