# 2758: a job stays on a host that has no room for its snapshot

State: fixed, if a larger host has a slot before an hour is at risk.

**Found by** taking back the 128 MiB that simulated hosts were given for snapshots in [2600](2600-small-disks-pass-over-a-snapshot.md). Real runners have that much, but no simulated state exceeds 96 MiB, so no snapshot could lack room any more.
Without it, 414028 failed, of seeds 414020 to 414059 with `--streams --crowd --snapshots`. The two seeds that had led to the change passed.

**Cause.** A job may start on a host that lends less disk than its `disk` and `memory` together, since most jobs use little of either. If it then fills its memory, and the host lends no more, its snapshot fits nowhere. It cannot move, since a move begins with a save.

**The simulation** again holds no snapshot in memory. It excuses an unsaved job only if its `disk` and its state together are all that the host lends. So it still objects if copies or other jobs take the room.

It did, in 2 of 500 fresh seeds with `--networks --snapshots --streams --crowd`. Both had a state of 60 MiB, on a host with 80 beyond the job's `disk`. In 60001418 a held job's copy took 32 of those, and in 60007013 the copy that the job was restored from took 60.

**That part is fixed.** If a snapshot fails on a host that reports no free disk, other jobs' copies leave, as they do for a job that waits to start. So does the job's own. Each goes only once two other labs have it, so one with nowhere to go stays.
The controller cannot tell why a snapshot failed, so it may move copies in vain. The simulation's check of surplus copies now accepts this reason, but only where a snapshot really found no room.

**Fix of the rest.** After a minute of snapshots that do not fit, the job goes back to its checkpoint, or its start, on a host that lends more disk. On a real pool, a job of 450 MB on a host that lent 300 MB was moved and saved.
The simulation now demands that move wherever a large enough host is idle, and accepts it only where a snapshot really found no room.

**Cost.** Up to an hour of work is done again. A job with more at risk stays, unsaved, as it does if no host is larger.

**Tests.** `tests/site/test_site_room.py` and `tests/site/test_site_second_choices.py`.

**The job's unused `disk`.** Once a snapshot has found no room, the next may use the part of the job's `disk` that its files leave, so nothing is redone. The simulation now demands that save, and no longer excuses or accepts a move.
What is left is a snapshot that exceeds even that. See `tests/site/test_site_last_chances.py`.

## Attempt

The limit of an hour was taken out, in the fault simulation. A job of two hours was offered a larger host after 110 minutes. It was moved, began again, and ended after 13,810 s. With the limit it ends after 7,210 s.
The pool does not know how near its end a job is, so that would turn a possible loss of any size into a certain one. It was not kept.
What would work is a capture that streams to a peer with no copy on the runner. The rehearsal needs the whole snapshot there, and it was not built.

## Placing by recorded needs

A restore now avoids a host where the job's recorded peaks of memory and disk would not fit (`test_a_restore_passes_over_a_host_on_which_its_next_snapshot_would_not_fit`).
That was expected to end this bug, and does not. The expected failure's job is new and never saved, so nothing is recorded of it, and the small host is the only one lent.
It would pass if such a job were refused that host, but it would then stand still for the hour in which it now works, and most such jobs fit. Only a capture that streams to a peer ends it.
