# 5408: a restore from the wrong backup lost later jobs' checkpoints

State: fixed.

**Found by** independent testing of the fixes of restores. A backup that was older than a running job was restored, and then the right one. Hosts had deleted both copies within 10 s of the first.

**Cause.** A restore skips the ids that the lost ledger may have issued, and a host that reported one was told that it had been removed.

**Fix.** The ledger notes those ids. Their jobs are stopped, and their copies stay until one leader has served for a day. After the second restore and `broker recover`, `release` resumes the job from its latest save.

**Test.** `tests/acceptance/test_two_restores.py`, on real processes.

**Cost.** Lost jobs' copies take lent disk for that day. A host of 0.4.0 still deletes them.

**Weighed.** Keeping them for good, as for a broker that was given up ([2552](2552-given-up-brokers-jobs-lose-their-copies.md)). A restore may lose every running job, and their copies would halve the pool's room.
