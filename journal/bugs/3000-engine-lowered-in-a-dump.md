# 3000: the engine could be put back to the lowest priority in a dump

State: fixed.

**Found by** `tests/snapshot/test_priority.py`, which failed in one run of the suite in twelve.

**Cause.** Two chores lowered a sandbox's session. The older, in the watch on its limits, knew nothing of dumps, and its one turn could fall in the first. The newer chose its sessions in a thread, and lowered them later, perhaps after a dump had begun.
Beside an owner's work, that dump's pause would grow from 0.05 s to 2.

**Fix.** The older chore is gone. The thread only looks, and the event loop makes every change.

**Test.** The same file now holds a look back until the job is frozen.
