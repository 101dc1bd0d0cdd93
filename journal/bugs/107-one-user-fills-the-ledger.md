# 107: one user's queued jobs filled the ledger's disk

State: fixed.

Found by independent testing of the guards.

**How it showed.** Jobs with 120 KB of variables each, within every limit, filled a 200 MB disk. Others' saves stopped, and `cancel` failed.

**Cause.** Admission counted jobs and never bytes.

**Fix** (`broker/core/footprint.py`). The leader counts each user's submissions at their encoded size, and 100 bytes for every job, from the moment that it is taken.
All users together get a tenth of the disk, and at most 2 GB, a quarter of etcd's quota. One user may hold three times what is left, so there is room for the next.
A user with over 1 MB is also held to a quarter of what is free. Cancelling and removing are never refused.

**Rejected.** Charging the storage quota: quotas may add up to more than the disk. Counting volumes at their packed size: variables that compress to nothing come back whole when
one job of the volume is cancelled.

At first only the leader's disk was measured. The budget now follows the smallest broker's (`test_the_ledgers_budget_follows_the_smallest_disk`).

**Not covered.** Histories are covered by the 100 bytes only on average, and a removed job's old revisions stay in etcd for a minute.

**etcd's own quota.** Under its NOSPACE alarm no removal can be written, as every write also puts its term's mark. A write of deletions alone would not do: it could not update the checksum. So members now run with no quota, and
the budget above and the disk are the limits. An alarm from a member of an earlier release is seen to within a second, not 30.

**Cost.** One more encoding of each spec. On a disk under 1.4 GB an array of a million is refused.

**Tests.** The first two of `tests/broker_core/test_core_room.py`, and the last of `tests/server/test_open_access_faults.py`.
