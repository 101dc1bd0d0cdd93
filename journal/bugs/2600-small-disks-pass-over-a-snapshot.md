# 2600: on a host that lends little disk, a new job goes before a snapshot's restore

State: fixed.

**Found by** seed 27058 of `drills.chaos --snapshots --crowd`, as a breach of rule 13.

**Cause.** A snapshot's job sets aside its `disk` and as much again as its `memory`, or all that the host lends if that is less. Here that was all of 208 MB, so about 3 MB of other jobs' copies kept it off. A host is not kept idle while such copies are in the way, as they may have nowhere to go ([991](991-copies-fill-the-only-sound-host.md)). A new job that saves files, with a larger `disk`, took the slot.

**Fix.** To start, the part for memory need be no more than half of what the host lends beyond the job's files. The host then claims all of it, as copies leave. Its jobs share one such room, since they take turns to be captured.
Eight jobs of the default size now need 50 GB, where they needed 64.

**Wrong turn.** Setting aside only that half for good left a job with a large state unsaved, in seed 414037.

**The simulation changed with it.** Its hosts never held a snapshot in memory, and passed only because they could spill onto disk that was not lent (seeds 414030 and 414042). They were given the 128 MiB that every real runner has. That hid [2758](2758-a-snapshot-outgrows-its-host.md), and was undone.

**Found beside it,** on a real pool of eight slots a host with 2 GB lent. Holders were chosen by a copy's size on the wire, and so refused what they were sent. And copies were moved off a host for the sixth job that waited for it, and came back when that job went elsewhere.
The second was traced by reading, from one job's holders.

**Tests.** In `tests/chaos/test_snapshot_faults.py` and `tests/site/test_site_room.py`.
