# 203: a checkpoint interrupts some system calls

State: fixed, with `copy_file_range` (2104). `freezer/transfers.py` makes the rest of each such call, and `tests/snapshot/test_snapshot_calls.py` tries them under both kinds of checkpoint. That now includes an `io_uring_enter` that had submitted its work, and used to return before its completions: it is made again with nothing to submit (`tests/runtime/test_timed_waits.py`). On arm64, which mends no call and has never been run, it may still return early. The rest of this entry is from before that.

**Found by.** Independent testing of the runtime, with `io_uring_enter`, and reading the code. A thread with no signal handler got EINTR.
Tests then showed the same for `readv`, `recvmmsg`, `connect` and `preadv2` on sockets with timeouts.

**Cause.** A hold wakes its thread, and the kernel never restarts a wait that has a timeout. `freezer/mending.py` restarted only the calls
that a table listed, so each call that nobody had thought of failed.

**Fix.** The default is turned round. Any call that a hold finds ended with EINTR is restarted unless a handler is about to run, whether or
not it is listed. `close` is left out, since its descriptor is gone whatever it returns. On arm64 such a call loses the instance, and the
four known ones are listed so that their threads are left asleep. That path was not run on arm64.

**Cost.** None in speed. A restarted wait begins its timeout anew, as the others did.

**Still open.** `splice`, `vmsplice`, `sendmmsg`, and `recvmsg` with room for control messages, return a short count if a hold meets them
halfway. By reading, so does `recvmmsg`, and an `io_uring_enter` that has submitted work returns before it is complete. Their rest cannot
be made as plain reads and writes, and no mending was tried. Losing the instance was considered and rejected: most of them return short
counts by nature, which look the same, so a job that splices all the time would never be saved.

`cuts._length` and `mending._buffers` still decode the same arguments twice.

**Test.** `tests/runtime/test_timed_waits.py`, with `sendmmsg` as an expected failure.
