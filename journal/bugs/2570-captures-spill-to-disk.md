# 2570: a snapshot's memory can go through its runner's disk

State: open.

**Cause.** Changed pages must be somewhere between the end of the pause and their arrival at a peer. A host holds 128 MiB for each job, and beyond that only lent memory that no job uses. The rest goes to an unnamed file.

**What has helped.** [A runner frees a draft](../drafts-on-the-peer.md) once its peer has it, and a snapshot waits for the memory of one that is being sent. So a host needs room for its largest delta, and no longer for the sum.

**What would end it.** None of these was built.

| Option | Price |
|---|---|
| Send from the frozen job's own memory | A pause of 8 s a GB at 1 Gbit/s, and of minutes behind a busy lab link. |
| Set aside the largest job's memory on every host | A job could ask for at most half of a host. |
| Decline the snapshot | Such a job would never be saved. |
| Compress held pages | Only a third of the room for most programs, and no help for some. It would be done in the pause. |

We looked again at the first, which is the only one that ends it. The job would stand still until a holder had the pages, which is for as long as the link's queue lasts, or the servers are away (against rule 11).
So it needs a deadline. At the deadline the pages go to the disk after all, or the snapshot is given up, and behind a long queue the job is then never saved.
The fix is to book the link before the pause. That changes the order of a save in the controller, and was not built.

**Test.** `test_memory_keeps_off_the_disk_of_a_runner_that_has_none_to_spare` in `tests/acceptance/test_memory_in_snapshots.py`.
