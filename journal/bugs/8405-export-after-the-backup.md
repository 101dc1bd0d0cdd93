# 8405: a job that stopped before the backup loses its checkpoint in a restore

State: a limit, without `--salvage`. What is left is a [known issue](../../README.md#known-issues).

**Found by** independent testing of backups. A cancelled job's export waited for its owner's quota, and was done after the backup. `verify` called the backup whole.

**Cause.** As in [1120](1120-restore-drops-a-stopped-jobs-checkpoint.md), holders delete a stopped job's checkpoint once the vault has it.

`take`, `verify` and `restore` now name such jobs in a warning. That is no fix.

## Attempt

Built, run and dropped: having `take` wait for every pending export, and fail after 40 s. In the case that showed the bug, it took no backup. So one user near her quota, or one desktop that is off, would stop the whole pool's backups.
Having holders keep their copies failed in 1120.

The expected failure is the last test of `tests/broker_core/test_core_exports.py`.
