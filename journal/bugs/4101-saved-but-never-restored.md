# 4101: Nothing showed that a snapshot restores before it was called saved

State: partly fixed.

**Found by** independent testing of snapshots: one lost host cost saved jobs all their work.

**Fix.** [Each snapshot is rehearsed](../rehearsing-snapshots.md), where the cost is too. **Open:** nothing records what a snapshot needs of another host, or places it by that.

**Tests.** `tests/snapshot/test_rehearsals.py`, `tests/acceptance/test_failing_restores.py`.
