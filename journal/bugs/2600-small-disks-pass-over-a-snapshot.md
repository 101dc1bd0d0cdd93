# 2600: on a host that lends little disk, a new job goes before a snapshot's restore

State: open. It costs time, and no work.

**Found by** seed 27058 of `drills.chaos --snapshots --crowd`, as a breach of rule 13.

**Cause.** A snapshot's job sets aside its `disk` and as much again as its `memory`, or all that the host lends if that is less. Here that was all of 208 MB, so about 3 MB of other jobs' copies kept it off. A host is not kept idle while such copies are in the way, as they may have nowhere to go ([991](991-copies-fill-the-only-sound-host.md)). A new job that saves files, with a larger `disk`, took the slot.

**Not tried.** The part for memory could shrink to what the copies leave. Hosts and controllers would have to agree on that amount.

**Test.** An expected failure in `tests/chaos/test_snapshot_faults.py`.
