# 2552: a given-up broker's running jobs come back without their checkpoints

State: open.

**Found by** independent testing of the fix of [921](921-newest-disk-erased-on-its-return.md), on a real pool. The first of two brokers took jobs while the second was off, and was then given up. The loss was accepted, and the pool took another job.
When the first returned, its finished jobs came back with their output, and a waiting one with its dependency. A job that had been saved was held, because its holders had deleted their copies.

**Cause.** The new ledger skips the ids that the other may have issued. Vaults keep the files of those ids, but a host that reports one is told that it was removed (`broker/core/sites.py`).

**Weighed, and not built.** Not answering such a host would keep the copies. But if the broker never returns, which is usual, nothing would ever free them or stop their runner.
That needs an order that stops a job and spares its copies, and an event that ends the wait, such as the broker's revocation.

**Test.** An expected failure in `tests/server/test_newest_disk.py`.
