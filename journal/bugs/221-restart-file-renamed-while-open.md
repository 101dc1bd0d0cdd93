# 221: a restart file that is renamed before it is closed is never saved

State: partly fixed. Only 32-bit programs still go unsaved.

**Found by.** Independent testing of the runtime. A program wrote a temporary file, synced it, renamed it and then closed it. It was never
saved, and `status` called the file open.

**Cause.** Only the closes of descriptors that were opened under a restart file's name are handed over. At the rename the file was still
open, so the safe point was rightly declined, and the close was never seen.

**Fix.** When a rename gives a restart file's name to a file that the process can still write through such a descriptor, the host follows
the thread to the close, as it does for a shell's `>`, and holds it there. A hard link to an open file had the same fault and takes the
same path.

**Cost.** That thread stops at each system call between the rename and the close, up to 20,000 stops.

**Left open in 0.4.0.** Files of 32-bit programs and of `io_uring` are not noticed, so such a job is never saved, though its answer is right. The
first needs a second table of calls, and seccomp cannot see the second. By reading, a `close` that a signal calls off before the host has
taken it up leaves the file open. None of these was attempted.

## In 0.5.0

Since [the guesses were deleted](../deleting-the-guesses.md) no restart file needs noticing, and `io_uring` fails as on an older kernel.

**Still open.** A snapshot is declined while a 32-bit program runs, and `status` says so. With our guard taken out, the engine itself refused: "Can't dump task running in 32-bit mode". It is built without that mode.

## Attempt

The engine was built with that mode, and a 32-bit program was saved and restored. It ran on, but found that its own file had another inode number, so the change was undone. [The filter and the shim](../snapshot-identity.md) know only 64-bit calls, so the program would also lose its place in a half-read folder.
Its timed waits would also begin anew at every dump. That needs a second shim and a second table of calls.

**Tests.** `tests/snapshot/test_ordinary_scripts.py` has the renamed file, and an expected failure for the 32-bit program.
