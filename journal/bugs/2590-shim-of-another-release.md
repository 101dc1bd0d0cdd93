# 2590: a job that had once been restored would not restore under a later release

State: fixed, before any release had it.

**Found by** reading.

**Cause.** A process keeps its copy of [the shim](../snapshot-identity.md) for life. Process 1 sent it to an address that it took from its *own* shim, so any change that moved the code crashed the restore on every upgraded host.

**Fix.** Each copy has a jump to each way in, at a fixed offset.

**Test.** `tests/snapshot/test_released_snapshots.py`, with a shim that is laid out differently.
