# 11443: a dataset that a rehearsal removed is taken from its group

State: fixed.

**Found by** independent testing of the repairs to restores. A rehearsal removed a shared dataset. A real restore read its folder, and kept the dataset, but without its group.

**Cause.** The removal of a shared dataset is logged as a revocation, and a merge repeats those.

**Considered and rejected.** Leaving those revocations out, as cancellations are. [Nothing in the folder](11044-rehearsal-leaks-into-the-real-restore.md) tells a rehearsal from a real restore that no controller served, so that would share again what an owner had really withdrawn.

**Fix** (`backup/rehearsals.py`). Such a folder's withdrawals of datasets wait for the review, in the same list as its cancellations. They are carried out unless a controller shows that the pool ran on. Nobody is served during a review, so nothing has to be withheld meanwhile.
A further restore takes over the list of a review that has not ended. It had dropped that, unless it read the rehearsal's folder too.

**Cost.** If a real restore's folder is left out, and the pool runs on without it, a dataset that was withdrawn there stays shared when that folder is read later. The restore names it.

**Test.** `test_a_dataset_that_a_rehearsal_removed_stays_shared_if_the_pool_ran_on` in `tests/server/test_repeated_restores.py`.
