# 11521: a held job repeated the work that it did while its save was sent

State: fixed.

**Found by** independent testing of the core, with no fault: a job of 24 MB was held and released, on links of 8 Mbit.

**Cause.** It ran on from its capture until that was saved, as [a move did](11209-a-move-repeats-work.md).

**Fix.** If the hold's save took over 2 s, the job is captured once more, whole where it fits, and that is the instance's last. It is sent for up to five minutes, however little work it has. If the job is released before that, it goes on from the capture as after a reclaim.

**Failed attempt.** Stopping it at the first capture lost work that had been safe: [11711 to 11713](11711-the-first-fix-of-holds-lost-work.md).

The first version left `history` calling the time of the save work that was lost, since each save cleared the time of the stop. A rescue's save now keeps it.

**Cost.** A slow hold takes a second save, during which the job is shown as `restoring`. A host of 0.6.0 runs on, as does a job that takes over 20 s to be captured.

**Test.** `tests/site/test_site_slow_moves.py`: a hold over thin links repeats nothing either.
