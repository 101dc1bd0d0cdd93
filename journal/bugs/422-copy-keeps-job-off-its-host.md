# 422: a copy keeps a job off its only suitable host

State: fixed, unless the twin stays away for longer than a controller's grace.

**Found by** [the journal](../fault-simulation.md). A held job's copy takes the disk of the one host with a label, and a job that needs that label waits, though
another host could hold the copy.

**Cause.** No copy is ever moved to make room for a job. The broker sees no place for it, so no controller hears of it.

**Fix.** The job now reaches a controller as a misfit ([410](410-restores-and-free-slots.md)). If after a minute only disk keeps a waiting job off the hosts with a free
slot, the one that lacks least is `cleared_for` it. Copies leave that host as they leave a drained one, but never for a worse place than another campus, and it is
still used if a job has no other second lab. Moving was not enough, as a host deleted a saved checkpoint only once it was outlived. So once the ledger names two
other labs, and both are heard to have it, the host gets that very record with `is_surplus`, and deletes its copy. The controller stops counting the copy as it
sends the order, or a late order could delete a copy that had been named again.

**Not changed.** A VM whose flavour no host has can run nowhere, and `status` says that it waits for a suitable host.

**Clones.** One without the copy gets a job held, as a wiped host would, and the job goes on by itself when the twin returns (`test_a_clone_excuses_giving_up_a_job_only_until_its_twin_is_back`).
The other case was reproduced later: a clone that reaches a new controller before its twin looks like that host after a restart, so the twin's job goes back to its checkpoint. Only waiting for a twin could tell them apart,
which would delay every restore after a power cut, for the sake of a mistake that the clone's log already names.

**Cost.** A whole copy is sent for each that makes way. `News` and `HostInfo` have new fields. An older host keeps its copy.

**Test.** `tests/site/test_site_misfits.py`, and the surplus copy in `tests/site/test_site_full_disks.py`. The oracle's rule 5 now allows this one deletion.

**Attempt at the clone.** During a controller's grace, a runner that reports without its instance was not yet believed, and a rival that has an instance displaced a session that has none. The expected failure then passed, as did the rest of `tests/site`.
It was not kept: by reading, it delays restores after a power cut by the grace, and lets a busy clone displace its idle twin. It has not been run in the seeded simulation or on a real pool. Admitting only the rival with the ledger's own ticket is the next thing to try.

**Fix of the clone.** Only a rival with a runner's ticket from the ledger displaces a session, and only one that has no such ticket. A controller in its grace, which has never heard the runner, waits for a twin before it believes that the instance is gone. The test is in `tests/site/test_site_second_choices.py`.

**Its cost.** If a host and its controller both restart, the restore begins up to 12 s later.
