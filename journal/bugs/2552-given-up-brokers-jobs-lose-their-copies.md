# 2552: a given-up broker's running jobs come back without their checkpoints

State: fixed. No release had it.

**Found by** independent testing of the fix of [921](921-newest-disk-erased-on-its-return.md), on a real pool. The first of two brokers took jobs while the second was off, and was then given up. The loss was accepted, and the pool took another job.
When the first returned, its finished jobs came back with their output, and a waiting one with its dependency. A job that had been saved was held, because its holders had deleted their copies.

**Cause.** The new ledger skips the ids that the other may have issued. Vaults keep the files of those ids, but a host that reported one was told that it was removed (`broker/core/sites.py`).

**Fix.** That news now says that the job `may_return`. The host stops it and keeps the copies on its disk, and the controller goes on counting them.
This lasts a week, as for a cancelled job, counted in the ledger's own hours. After that the copies go when their host next connects.
An idle ledger does not count for this, since counting is a change, and a ledger that has changed cannot give way.

| Also weighed | Why not |
|---|---|
| Not answering such a host | Its runner would keep a slot, with nobody to take its results. |
| Keeping the copies for good, as vaults do | The broker seldom returns, and the disks are only lent. |
| Keeping them until the broker is revoked | The manual revokes it at once, and `backup merge` comes after that. |

**Wrong turn.** The first version changed only brokers and hosts. The controller still forgot the holdings, and held the job as before.

**Limit.** A host of 0.4.0 still deletes its copy.

**Tests.** The last two of `tests/server/test_newest_disk.py`.

**The week is gone.** A merge on the eighth day found the job's checkpoint deleted. Holders now keep such copies for good, as vaults keep the files. That costs the disk of the few jobs that only the given-up broker knew.
