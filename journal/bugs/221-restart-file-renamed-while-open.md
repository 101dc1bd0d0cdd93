# 221: a restart file that is renamed before it is closed is never saved

State: partly fixed. Since [the guesses were deleted](../deleting-the-guesses.md) no restart file needs noticing, and `io_uring` fails as on an older kernel. The engine declines a 32-bit program, and `status` says so. The expected failure is in `tests/snapshot/test_ordinary_scripts.py`.

**Found by.** Independent testing of the runtime. A program wrote a temporary file, synced it, renamed it and then closed it. It was never
saved, and `status` called the file open.

**Cause.** Only the closes of descriptors that were opened under a restart file's name are handed over. At the rename the file was still
open, so the safe point was rightly declined, and the close was never seen.

**Fix.** When a rename gives a restart file's name to a file that the process can still write through such a descriptor, the host follows
the thread to the close, as it does for a shell's `>`, and holds it there. A hard link to an open file had the same fault and takes the
same path.

**Cost.** That thread stops at each system call between the rename and the close, up to 20,000 stops.

**Still open.** Files of 32-bit programs and of `io_uring` are not noticed, so such a job is never saved, though its answer is right. The
first needs a second table of calls, and seccomp cannot see the second. By reading, a `close` that a signal calls off before the host has
taken it up leaves the file open. None of these was attempted.

**Test.** The way "by renaming before it closes" in `tests/runtime/test_restart_files.py`. What is open is in
`tests/runtime/test_unnoticed_restart_files.py`.
