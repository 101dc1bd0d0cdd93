# 7408: each new leader began lost jobs' day of grace again

State: fixed.

**Found by** reading the fix of 5408.

**Cause.** The day was counted in the leader's memory, so with a failover a day the copies kept lent disk for good.

**Fix.** The ledger also counts the whole hours in which jobs ran.

**Test.** `test_lost_jobs_copies_are_kept_for_a_day_however_often_the_leader_changes`.

**Cost.** 24 small writes after a restore. An idle pool still needs one leader for a day.

**Wrong turn.** The first version counted idle hours too. By reading, that write would have kept an idle ledger from giving way to a newer one ([921](921-newest-disk-erased-on-its-return.md)).
