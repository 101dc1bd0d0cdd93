# 8103: a checkpoint of files made a wait of `io_uring` hang

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: partly fixed.

**Found by** independent testing of the fix of [203](203-checkpoint-interrupts-calls.md), as a lead. No release had it.

**Cause.** A call that submits and waits returns the same count however its wait ended, so a held one was always made again. But a timeout in the ring ends a wait with fewer completions than it asked for. If the thread was held just then, it waited again with no timeout.

**Fix.** The wait is not made again if the ring's `fdinfo` lists an unread completion with `ETIME`.

**Left, by reading.** Linux 5.15 lists no completions, and a timeout that ends by its count of other completions has no `ETIME`. An older, unread `ETIME` lets a held wait return early, as a signal would.

**Test.** The last of `tests/runtime/test_timed_waits.py`, which holds the thread at the call's end.
