# 422: a copy keeps a job off its only suitable host

State: fixed for copies. The two cases of clones were never reproduced.

**Found by** [the journal](../fault-simulation.md). A held job's copy takes the disk of the one host with a label, and a job that needs that label waits, though
another host could hold the copy.

**Cause.** No copy is ever moved to make room for a job. The broker sees no place for it, so no controller hears of it.

**Fix.** The job now reaches a controller as a misfit ([410](410-restores-and-free-slots.md)). If after a minute only disk keeps a waiting job off the hosts with a free
slot, the one that lacks least is `cleared_for` it. Copies leave that host as they leave a drained one, but never for a worse place than another campus, and it is
still used if a job has no other second lab. Moving was not enough, as a host deleted a saved checkpoint only once it was outlived. So once the ledger names two
other labs, and both are heard to have it, the host gets that very record with `is_surplus`, and deletes its copy. The controller stops counting the copy as it
sends the order, or a late order could delete a copy that had been named again.

**Not changed.** A VM whose flavour no host has can run nowhere, and `status` says that it waits for a suitable host.

**Cost.** A whole copy is sent for each that makes way. `News` and `HostInfo` have new fields. An older host keeps its copy.

**Test.** `tests/site/test_site_misfits.py`, and the surplus copy in `tests/site/test_site_full_disks.py`. The oracle's rule 5 now allows this one deletion.
