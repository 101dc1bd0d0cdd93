# 1036: `host status` counted a job that a reclaim had killed

State: fixed.

**Found by** independent testing of the core, with `serve_in_use = false`.

**Cause.** An ended instance is listed until a controller answers, and such a host has disconnected.

**Fix.** Only instances that still have a directory are counted.

**Cost.** None.

**Test.** The last of `tests/host/test_host_core.py`.
