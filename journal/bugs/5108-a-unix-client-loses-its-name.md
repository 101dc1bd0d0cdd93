# 5108: A Unix socket that was bound before it connected lost its name at a restore

State: fixed.

**Found by** independent testing of snapshots, which saw it once. Its server could no longer tell who it was.

**Cause.** The engine makes each connection anew as a nameless pair.

**Fix.** Process 1 binds it again, and leaves the file at that path as it was. A client is known by its peer having a name. That failed at the second move, as accepted ends lose theirs, so process 1 remembers which names it gave.

**Tests.** `tests/snapshot/test_ids_and_names.py`.
