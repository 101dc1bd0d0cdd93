# 11521: a held job repeated the work that it did while its save was sent

State: fixed.

**Found by** independent testing of the core, with no fault: a job of 24 MB was held and released, on links of 8 Mbit.

**Cause.** It ran on from its capture until that was saved, as [a move did](11209-a-move-repeats-work.md).

**Fix.** The capture for a hold is the instance's last, be the hold its user's or the pool's. It is sent for up to five minutes, however little work it has. If the job is released before that, it goes on from the capture as after a reclaim.

The first version left `history` calling the time of the save work that was lost, since each save cleared the time of the stop. A rescue's save now keeps it.

**Cost.** The job is shown as `restoring` until it is held. A host of 0.6.0 runs on, as does a job that takes over 20 s to be captured.

**Test.** `tests/site/test_site_slow_moves.py`: a hold over thin links repeats nothing either.
