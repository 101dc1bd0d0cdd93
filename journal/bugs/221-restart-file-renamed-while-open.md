# 221: a restart file that is renamed before it is closed is never saved

State: open.

**Found by.** Independent testing of the runtime. `status` calls the file open.

**Cause.** Only the closes of descriptors that were opened under a restart file's name are handed over. At the rename the file is still
open, and its close is not seen. By reading, a `close` that fails with EINTR leaves it open too, and calls of 32-bit programs and `io_uring`
are never seen.

**To try.** Nothing has been tried. `redirections.follow_until_closed` already follows a thread to a close.

**Test.** `tests/runtime/test_open_bugs_of_sandboxes.py`.
