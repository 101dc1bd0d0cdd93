# 2313: two readings of etcd were wrong

State: fixed.

**"Removed all voters" does not prove a removal.** A learner that dies before its promotion panics in the same way when it is run alone, and the log said that the others had removed it.
It now says what the panic shows: the member had no vote. Counting that disk as empty is right in both cases. A write counts only after its barrier, so a member that it depended on has recorded its own promotion as committed.
Clearing the `learner` mark after the promotion, and not before, was rejected: a crash between the two would hide a voter's disk.

**`min_mod_revision` defeats paging,** since etcd then loads the rest of the range for each page. A read that outlasts a compaction already lists the keys, and that list has their revisions.
So it reads again only the stretches of 100 keys that have changed. A transaction of single keys would be tighter, but a learner, which is scrubbed too, serves only ranges. The gain was not measured.

**Tests.** In `tests/server/test_ledger_disks.py`, with a real etcd.
