# 831: a thread that waited for another process's answer passed for idle

State: fixed.

**Found by** independent testing of the fix of [211](211-background-save-misses-work.md). Two rows were lost after a restore.

**Cause.** Any wait in `multiprocessing.connection` was idle, as the library's own threads wait there.

**Fix.** A `recv` that the program itself has called, and a `join` of a process, are work. A wait in `Queue.get` is still taken to be for a task.

**Cost.** A job with a thread that listens on a `Pipe` needs `despite_threads=True`.

**Test.** The failure "has a thread that waits for a process's answer" in `tests/runtime/test_background_saves.py`.
