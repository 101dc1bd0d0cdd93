# 510: `host leave` left a job's files in memory, or the host's key

State: fixed.

**Found by.** Independent testing of the guards.

**Cause.** A killed agent's folders in `/dev/shm` were swept only by the next agent. Removing `data/` failed with EBUSY if it was a mount,
before the keys were reached.

**Fix.** `leave` sweeps the folders of ended agents, of its own user and of the folder's owner. It empties a mount point at any depth,
leaves the point itself and names it.

**Cost.** None.

**Test.** The last two tests of `tests/host/test_troubled_disks.py`.
