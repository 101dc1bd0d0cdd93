# 9101: a save at exit 85 lost the order of folders

State: fixed in 0.6.0.

**Found by** a search for wrong answers. A job with the default kind of checkpoint walked a listing, kept its index, exited with 85 and lost its host. It did 43 of 60 cases, and succeeded.

**Cause.** Each start had a new sandbox, so the checkpoint between two of them had files but no table of identities.

**Fix.** The command [starts again inside the same sandbox](../deleting-safe-points.md#exit-85-under-snapshots), and only snapshots are taken.

**Tests.** `tests/snapshot/test_loops_with_exit_85.py`, and on a pool `tests/acceptance/test_resuming.py`.
