# 2570: a snapshot's memory can go through its runner's disk

State: open.

**Cause.** Changed pages must be somewhere between the end of the pause and their arrival at a peer. A host holds 128 MiB for each job, and beyond that only lent memory that no job uses. The rest is [packed](../packed-frames.md) into an unnamed file, and [sent from there as it is](../memory-budget.md#packing-once).

**What has helped.** [A runner frees a draft](../drafts-on-the-peer.md) once its peer has it, and a snapshot waits for the memory of one that is being sent. So a host needs room for its largest delta, and no longer for the sum.

**What would end it.**

| Option | Price |
|---|---|
| Send from the frozen job's own memory | A pause of 8 s a GB at 1 Gbit/s, and of minutes behind a busy lab link. |
| Set aside the largest job's memory on every host | A job could ask for at most half of a host. |
| Decline the snapshot | Such a job would never be saved. |
| Compress held pages | Only a third of the room for most programs, and no help for some. It would be done in the pause. |

We looked again at the first, which is the only one that ends it. The job would stand still until a holder had the pages, which is for as long as the link's queue lasts, or the servers are away (against rule 11).
So it needs a deadline. At the deadline the pages go to the disk after all, or the snapshot is given up, and behind a long queue the job is then never saved.

## Attempt: sending in the pause

The plan was to book the link before the pause. [An experiment](../../experiments/sending_in_the_pause.py) took its best case: it froze a real job of 500 MiB, and sent its pages over an idle link, with no hashing and no controller. One run each:

| Pages go | Pause |
|---|--:|
| To a file, with memory for the page cache | 0.5 s |
| To a peer at 1 Gbit/s | 4.5 s |
| At 100 Mbit/s | 43 s |

Hosts that really lacked memory [paused for 0.5 to 17 s](../real-full-hosts.md). So the job would stand for as long as its link takes, and a pause [can change a job's answer](2931-pause-uses-up-a-timeout.md), while the file costs only wear. It was left out.

**Test.** `test_memory_keeps_off_the_disk_of_a_runner_that_has_none_to_spare` in `tests/acceptance/test_memory_in_snapshots.py`.

## Failed attempts in the host

| Built, and run on a real pool | Result |
|---|---|
| A capture gets no room in the file | The test's job was not saved in 120 s. |
| It may hold all of the job's memory, whatever is lent | The test passed. But an agent that was lent 420 MiB took 519 MiB itself, beside its job's 384. |

Neither was kept. Sending the memory in several rounds, each within what is lent, was not built. It needs a kind of draft that can never be saved, in hosts and controllers alike.
