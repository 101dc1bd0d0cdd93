# Hosts that lend every core

## The problem
The reference mix lost 10.5% on hosts with two jobs, two cores and 8 GB, where the target is 1.5. Such a host has promised all of its lent memory. So captures had 128 MiB each, lost XOR, and waited up to 9 s for the disk.

## The floor
`python -m experiments.full_hosts` charges every CPU second to a job, at [the roofline's](save-roofline.md) prices with 0.6 s a GiB for each end of the wire. It is arithmetic, and leaves out the idle agent and the machine's own noise.
Cells are the lost time in %, and the best interval in seconds.

| | Light | Medium | Heavy | The mix |
|---|--:|--:|--:|--:|
| The roofline | 0.75 at 130 | 1.35 at 540 | 1.82 at 850 | 1.19 |
| With drafts in a peer's memory | 0.54 at 110 | 0.93 at 280 | 1.48 at 570 | 0.89 |
| With no memory for a capture, and **a head start** | 0.76 at 140 | 1.40 at 560 | 1.95 at 920 | 1.25 |
| That, with a pause that waits for the disk, as before | 0.76 at 140 | 1.72 at 690 | 2.78 at 1,330 | 1.55 |
| With a pause that lasts until it has been sent | 0.93 at 150 | 2.00 at 850 | 3.20 at 1,540 | 1.82 |
| The roofline, if the wire were free | 0.69 at 130 | 1.12 at 460 | 1.13 at 520 | 0.93 |

Lost time goes with the square root of a save's cost. So 1.5% allows about 1.5 times the roofline's CPU, and no waiting for the disk. A save [now takes](bulk-connection.md#every-pattern) 3 times that on a busy machine.
**Sending from the frozen state loses** wherever the disk is quicker than the link, and to a head start everywhere, so it was not built.
Four jobs of 3 GB in 12 GB leave nothing to borrow. Their floor is the third row, and the 0.8% asked of that pool is below it.

## Borrowing what jobs do not use
| Option | Against it |
|---|---|
| `MADV_FREE`, and let the kernel take it back | The kernel knows nothing of the owner's limit. And an unsaved page that it took would lose a save that must be repeated unchanged (rule 10). |
| Lower the job's `memory.high` meanwhile | It needs cgroups, and stalls the job. |
| Measure each job ten times a second | It would cost several times what watching a job may. |
| **Watch the machine's total, and measure the jobs when that grows** | Each job keeps a margin: what it could take in 0.1 s, and 64 MiB. |

Nothing is watched while nothing is borrowed. A job lends only what it has *never* used, or one that replaces its state, or exits with 85, would take it back after each save.
Unsaved pages cannot be dropped, so they move to the overflow file, while they are being sent if need be.

`python -m drills.bench.borrowing`: a job that is promised all 2,048 MiB bumps counters in 400 MiB, and then takes 1,950 MiB as fast as it can. One run each, at a load of 40.

| | Delta, MB | The agent before it grows, MiB | Agent and job together: at most; afterwards |
|---|--:|--:|---|
| Before | 84.2 | 277 | 2,237; 2,224 |
| Now | 0.5 | 945 | 2,201; 2,201 |

So sampled every 5 ms, the sum never passed what it comes to with nothing borrowed. That is still above the lent memory, by the agent and its 128 MiB for each job.
The guarantee rests on a job's taking at most 2 GiB a second for each core, and on the agent's being scheduled. Without cgroups, shared memory that no process maps is not seen.

## A head start
What will not fit is written to the overflow file while the job runs. The pause scans as ever, and takes over a copy only if its fingerprint is the page's, so nothing new has to be trusted.
A heavy job changes 28% of its state during the 10 s that this takes, and only that is left for the pause. It costs one more pass, by `pread`, so that a page cannot change between its fingerprint and its copy.
A job that answers late would waste it, so one that was less than a third right is not tried for eight captures. A state that is written anew for each save gets none.

## One thread where no core is idle
Copying whole blocks and hashing them after the pause spares the job only if a core is idle. On one thread, for 30 and 200 MiB of 2,000, that took 0.32 and 0.82 CPU s, and hashing in the pause 0.36 and 0.82.
The first needs 0.4 and 1.6 GB more. So a one-core job on a host with no idle core hashes in its pause, and leaves that memory to drafts. Our guess that this would also save CPU was wrong, and on two threads it cost a quarter more.

## The disk
On hosts that lent 11 GB, five of eight jobs were never saved. Their directories were in memory, but each kept its whole `disk`, and an overflow was taken from the copies' room as well. The controller did not know of the second, and ordered the same copies again and again.
An overflow now counts against its own job, and copies get the size of the state less twice the last change. A copy cannot be given back (rule 5), so a job that then fills `/tmp` on a full host is lost there.

We did not start every job in memory whose `disk` alone would fit. That would spare a job like these one restart, of 9 to 20 s, but a job with no safe points that outgrew the room would lose all of its work.
A first capture has no head start, so on those hosts its pause was 5 to 21 s, once for each job.

## What a second reader found
- *A capture counted only once it was sealed.* Until then it may wait minutes, for the vault or a background save. Its pages could be granted to another runner, and could not leave borrowed memory. Now they count after each step, and can move between steps.
- *Dropping a draft does not free pages that a transfer has claimed.* A send at a trickle outlasted a reclaim, and a broken save that built on a draft kept it for as long as the agent ran. Such transfers are now broken off, but only if drafts alone take more than is spare, so that no save ends for a capture's convenience. A draft that is given up while it is being written to the disk stops within 2 MiB, unless only its sync is left.
- *Pages that left borrowed memory ignored the disk's limit.* They now keep to it. When both are short, the rest stay in memory until they are saved, as on a full disk. Giving that checkpoint up would keep both limits, but was not built: a slow transfer would hold its pages anyway.
- *A `MemoryError` stopped the agent, with all its jobs.* In a capture it now costs that save, and elsewhere in an instance's work that instance.
- *Reserved addresses are not free everywhere.* With `ulimit -v` or strict overcommit, a runner could not reserve the machine's size, and lost every job. It now holds 128 MiB there, and the rest overflows.

## Packing once
What overflows is packed in the pause. It was then unpacked, packed again and unpacked once more to be sent. A pack that is wanted whole now goes as it lies in the file, and is unpacked once, to be compared with its fingerprints.
CPU s for each GB that is sent from the file, in three runs at a load of 33:

| | Before | After | On the wire: before; after |
|---|--:|--:|---|
| 0.29 GB of libraries | 4.1 to 5.5 | 1.0 to 1.4 | 0.423; 0.431 |
| 0.42 GB of random floats | 1.2 | 0.3 to 0.4 | 0.835; 0.836 |

The file's packs have 16 pages and not 32, which costs up to 2% on the wire. Pages that leave borrowed memory still go to the file unpacked.

## After a first capture
A runner kept all of that memory until its second capture, in case the job changed everything. It now keeps only as much as the job's files took. Just before the second, it reads 256 pages of the running job, and prepares memory for the share of them that has changed.

## Also
- A job that had to start on the disk moves into memory at a save, once its host has the room and it has run for ten minutes.
- `status` left out what saving costs such a job most. It now adds the time for which the job's threads waited for a core, as far as the agent's own CPU explains it.
