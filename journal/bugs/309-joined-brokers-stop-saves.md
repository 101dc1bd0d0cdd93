# 309: brokers that had joined but did not run stopped saves and backups

State: fixed, but for the limit below.

**Found by** independent testing of the operator's tools.

**How it showed.** Two brokers joined a one-broker pool and were not started. No job saved or ended, no backup could be taken, and after a restart the first broker did not lead.

**Cause.** The roster said "replicated" as soon as it had three names. The vault's quorum, the backup and a starting broker all took that for where the ledger was.

**Fix.** The leader sets the mark only when all the brokers answer and the move begins. The vault's quorum goes by the ledger that the leader really runs on. `tidepool brokers` says whom the move waits for.

**A design that was dropped.** Leading from SQLite after a restart whenever the file exists would let an old `data/` lead beside the real cluster.

**Limit.** A pool that an earlier release has already marked still needs its joined brokers to start, if the first one restarts.

**Cost.** None.

**Test.** `test_brokers_that_have_joined_and_do_not_run_stop_nothing` in `tests/server/test_changing_brokers.py`.

## Attempt

Built, run and dropped: a first broker led from SQLite despite the mark, if its `data/` was no copy and had never had etcd's keys. That passed the expected failure, which is in the same file.
But `data/` was then put back as it had been just before a real move, with the other servers off. The broker answered "You have no job '3'" for a job that had been acknowledged. Without the change it waits.
