# 203: a checkpoint interrupts some system calls

State: open.

**Found by.** Independent testing of the runtime, with `io_uring_enter`, and reading the code. A test now shows it for `readv` with a
timeout.

**Cause.** `freezer/calls.py` lists the calls that are mended, and lets any other fail with EINTR or return short.

**To try.** Nothing has been tried. Restart whatever a hold ended with EINTR, and lose the instance for any transfer that was cut and cannot
be mended, as on arm64.

**Test.** `tests/runtime/test_open_bugs_of_sandboxes.py`.
