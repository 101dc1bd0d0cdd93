# 5107: A restored job was given the ids of removed watches and segments again

State: fixed.

**Found by** independent testing of snapshots, which saw it once. A stale id would then name something new.

**Cause.** The kernel's counters started afresh.

**Fix.** Each snapshot asks for the next id, and a restore goes on from there. So a snapshot uses up one id of a segment. A queue of inotify under `O_ASYNC` is not asked, and a restore passes over at most 262,144 segments.

**Tests.** `tests/snapshot/test_ids_and_names.py`.
