# 970: `safe_point()` kept its callers' variables alive

State: fixed.

**Found by** independent testing of the fix of [832](832-blocked-workers-saved-in-mid-step.md), which caused it. One job was held for memory, and another answered 20 for 30, as a dropped file was not flushed.

**Cause.** To find a worker's queues it read each frame's `f_locals`. Before Python 3.13 that leaves a snapshot on the frame until the function returns.

**Fix.** It takes the queues from the worker's `Process` and from globals.

**Weighed.** Searching the heap would copy a forked worker's every page.

**Wrong turns, found by independent testing of this fix.** A subclass of `Process` may keep anything as `_args`, and the first offer then raised. Only lists, tuples and dictionaries are looked into.

**Cost.** A queue that is only in a local, or inside another object, is not named to the host.

**Test.** `tests/runtime/test_guest_side_effects.py`.
