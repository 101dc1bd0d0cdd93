# 9603: a host of 0.5.1 would have dropped the watch on locks

State: fixed before 0.6.0 was released.

**Found by** reading. Snapshots gained a record of [locks in doubt](4201-locks-vanish.md), but kept format 2. A host of 0.5.1 would restore one and ignore the record, and its own next snapshot would lack it for good.
It would also answer exit 85 with a new sandbox, which [changes the order of folders](9101-exit-85-changes-a-folders-order.md).

**Fix.** The format is 3. The price is that during an upgrade, a job that a new host has saved resumes only on a new host.

**Test.** `tests/snapshot/test_released_snapshots.py`.
