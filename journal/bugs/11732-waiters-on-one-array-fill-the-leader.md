# 11732: those who wait for one busy array fill the leader

**Found by** independent testing under load: 1,900 waiters took 97% of its core, with steps of 0.64 s.

**Cause.** Each commit that changed the array woke them all, and each made its status anew in the same turn of the loop.

**Fix.** A waiter that is woken first rests for a random time, up to 2 ms for each other who waits for that job. So one job is read about a thousand times a second at most. Taking turns by a lock would have cost a turn of the loop each, which is slowest when the leader is busy.

**Cost.** The last of 1,900 hears up to 3.8 s late. A lone waiter loses nothing.

**Left.** Thousands who each wait for another job of one array are still woken together when the whole array is changed.

**Test.** `tests/server/test_group_commit.py`.
