# 2540: restores hung on a host whose Python is 3.12 or newer

State: fixed.

**Found by** restoring a snapshot with Debian 13's `/usr`, and so Python 3.13, mounted over the host's. It has nothing to do with containers.

**Cause.** One thread of process 1 has a restored job's filter, and forks CRIU. From 3.12, `os.fork` then counts its threads in `/proc/self/stat`, while it holds Python's lock. The filter hands that `open` to the listening thread, which needs the lock.

**Fix.** That thread calls `fork` and Python's own steps around it through `ctypes`. `posix_spawn` would not do, since its child's `sigaction` is caught while it shares process 1's memory.

**Cost.** None.

**Test.** `tests/snapshot/test_newer_pythons.py` makes any Python's `os.fork` do the same. Under Debian 13's real `/usr`, 132 of 136 tests of sandboxes then passed, and the other four need `mount`, which it lacked.
