# 924: one folder that could not be opened kept a restarted broker from ever voting

State: fixed.

**Found by** independent testing of the fix of 313. The next broker's death then stopped the pool.

**Cause.** A broker votes once the others have filled its vault, and a fill counted only if every push succeeded.

**Fix.** When a push fails during a fill, the sender asks whether the peer can open that namespace (`peer/unopenable`). If not, it passes over it. The namespace stays owed, so the broker lags and `brokers --wait` refuses.

**Rejected.** Excusing every push that failed: a broken link would then let an empty broker vote.

**Test.** `test_a_broker_votes_although_it_cannot_open_a_folder_and_is_not_level` in `tests/server/test_two_disks.py`. The first test there had used this very fault to hold a fill back, and now uses a folder that opens but takes no writes.
