# 210: a plain safe point before the first background call is restored without state

State: partly fixed.

**Found by** the journal, and shown by independent testing of the runtime. The first line of output appeared twice.

**Cause.** Until that call, nothing tells the host that the job keeps its state out of `/work`.

**Fix.** `tidepool.guest` says at its first offer whether the running code names `save_in_background`. If so, and the start has written no file, the safe point is declined.
Neither fact will do alone: a program may choose its way to save by an option, and one may resume by `TIDEPOOL_CHECKPOINT` with no file at all.

**Open.** Any file, such as a log, passes for the state. Programs in other languages are not recognised, nor is a call in a module that is not on the stack.

**Cost.** One walk of the directory at such a safe point.

**Tests.** `test_a_plain_safe_point_before_the_first_call_needs_some_state` in `tests/runtime/test_background_saves.py`, and the expected failure after it.
