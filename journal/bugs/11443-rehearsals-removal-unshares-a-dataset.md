# 11443: a dataset that a rehearsal removed is taken from its group

State: open. The restore names the dataset.

**Found by** independent testing of the repairs to restores. A rehearsal removed a shared dataset. A real restore read its folder, and kept the dataset, but without its group.

**Cause.** The removal of a shared dataset is logged as a revocation, and a merge repeats those.

**Considered and rejected.** Leaving those revocations out, as cancellations are. [Nothing in the folder](11044-rehearsal-leaks-into-the-real-restore.md) tells a rehearsal from a real restore that no controller served, so that would share again what an owner had really withdrawn. A fix would withhold the dataset until a controller shows that the pool ran on, as the review does for jobs.

**Meanwhile.** Erase a rehearsal's folder, or put the dataset again with `--group`.

**Tests.** `test_a_dataset_that_a_rehearsal_removed_stays_shared`, an expected failure, and the one before it, in `tests/server/test_repeated_restores.py`.
