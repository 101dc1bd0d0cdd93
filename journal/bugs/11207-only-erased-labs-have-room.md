# 11207: a job is not saved while only erased labs can hold its copies

State: open. The fix that was tried loses saved work.

**Found by** independent review of 0.6.0's records, in [the design of reboots](../reboots.md).

**Cause.** One of two holders must be in a lab that keeps its disks, if the pool has any. While those are off or full, no save is committed.

**Tried.** [The patch](../../experiments/erased_saves.patch) saves in erased labs alone while no other lab has a host in touch. In a scripted pool, the one lasting lab was off for ten minutes:

| Then | As it is | With the patch |
|---|---|---|
| The job's host is lost | It goes on from its draft, and repeats 13 s. | It repeats 16 s. |
| The erased labs lose power, and all come back | It goes on from its save, and repeats 597 s. | Every copy of a confirmed save is gone, and it is held. |

So the patch gains only that output is shown meanwhile. To be safe it would have to keep the older save as well, and go back to that, which P2 forbids.

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.
