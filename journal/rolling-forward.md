# A restore rolls forward

## The problem

A restore began from the backup's ledger. With `--salvage` it also read the old brokers' ledgers, whole and sound, and picked out some saves, limits and revocations.
It dropped the rest, new jobs included. Each piece had been added for one bug (701, 706, 1093, 5520), and each needed rules for a ledger that knew only that piece.

An experiment cut the power of a small pool, and lost the first broker and the controller's disk:

| Since the backup | Backup alone | 0.5.1's `--salvage` | A backup of the last moment | A second broker |
|---|---|---|---|---|
| A new job | Lost | **Lost** | Kept | Kept |
| A success | Held, output cut | Held | Kept | Kept |
| A raised limit, a failed job's checkpoint, a revocation | Lost | Kept | Kept | Kept |

The old folder had all that the third column has. Besides, nothing took backups unless the administrator set that up, and nothing said so.

## Options

| Option | Verdict |
|---|---|
| Pick out new jobs too | Rejected. Users, tokens, uploads and ends would each have followed. |
| A log that is written before each answer | Rejected. That is what another broker is. On loopback a submission took 3.0 ms with one broker, 8.5 with two and 10.7 with three, in one noisy run. |
| A log that is shipped later | Rejected. It still lacks the last seconds, so all the reconstruction from controllers and hosts would stay. |
| Refuse jobs until there are three brokers | Not built. It ends no bug, and existing pools would need an exemption. The pool says that it rests on one disk. |
| **Restore the latest sound ledger itself** | Chosen. It is recovered and reviewed as a backup's is, since no disk can show that it is the last. |

## How it works

`backup/old_ledgers.py` reads each folder's ledger from a copy, with those that it had set aside. One that another has gone on from is dropped.
Usually one is left. If there are more, they are joined by the merge that a given-up broker's return uses. That merge takes only ids which the ledger has skipped or not come to.
So it first began from the ledger with the lowest ids, unless another had skipped those. That [took back what users had seen](bugs/11043-second-restore-runs-a-finished-job-again.md).
It now begins from the last in use, which [can take the older one's jobs](bugs/10309-old-folder-left-after-the-next-backup.md) and [settings](bugs/11162-second-restore-ignores-changes-of-access.md).

Run again, the experiment above keeps all that its third column does. As its controller's disk is lost too, the pool still waits for `broker recover`, and then holds its unfinished jobs.

**The review counts from the backup.** Controllers are believed if they have seen the ledger's last write, and `take` waits four beats so that they have. Nobody waited when the old broker died.
Counting from its last write would have sent an ordinary restore to `broker recover`, which holds every job.

**Old folders are found.** A default that needs a flag is none. The restore reads the folder at its own path and those beside it, unless their keys show that they are another pool's. It cannot find another machine's disk.

**Damaged folders.** The first version took only folders with the pool's `ca.pem`. It was then tried in 32 cases on copies of two real pools, one of them written by 0.5.1. The ledgers that it read were always right. The faults were in which it read:

| The old folder | At first | Now |
|---|---|---|
| Has lost `credentials/` | Ignored in silence, so 74 of 78 jobs were dropped, and the restore said to erase it | Read. A ledger shows by its terms whose it is. |
| Has lost `data/`, or is a link or a mount point | "Not empty" | Moved aside on its own disk |
| Is what a killed restore left | "Not empty" | Moved aside too. It is not deleted, as it looks like a broker's that has lost all but its vault. |
| Has a vault that cannot be opened | The restore failed | Its ledger is read, and the missing files are named |
| Holds the backup | Moved, and then "no finished backup" | Refused before anything moves |

Reading an old vault replays its write log into its packs, as a start of that broker would.

**A wrong turn.** The first version copied only the files that a backup would hold. Under load, two clients were in the middle of an upload, and the ledger had its row and not its parts. Each failed once, aloud. Unfinished uploads are now copied too.

## A ledger that outlives its vault

Results, output and inputs that the ledger names are read back, and each loss is written into it (`core/recovery/lost_files.py`).

- Output is read from its end, so a missing end would have hidden what the backup has. The rest becomes a gap.
- An upload is marked as unfinished, so the same files can be uploaded again. Its jobs are held.
- A success without its results becomes a failure. Holding it was the first plan. But its holders have deleted its checkpoints, so a release has nothing to go on from, and its owner would have had to cancel it before `rerun`.
  As a failure it can be rerun at once, and the jobs that wait for it already know what to do. This and a merge are the only changes to a job that is over, and no broker leads during either.

## Backups by default

The broker's unit wants a timer, so an upgrade of the package starts it too. It runs every six hours, as each run reads the whole backup to verify it.
Dated copies were rejected: each costs the vault's size. One is updated in place, and a second is kept only when it has something that the pool has lost.
A backup whose own ledger is damaged is taken again, as it would otherwise stop every later one.
The default place is on the broker's disk, as no other is known. That guards against damage and mistakes, and not against the loss of the disk, which `brokers` says.

## What users lose

- With three brokers and no vault left, a ledger lacks the files that hold its finished jobs, and at first gave back only revocations and cancellations. [It is now merged](bugs/11200-a-ledger-without-its-vault.md).
- A restore no longer undoes a removal, unless it is given `--backup-only`.
- With old folders, a restore reads the new vault once more.

The tests are in `tests/acceptance/test_salvaged_ledgers.py`. The procedure `restore` of `drills.procedures` now owes every job that was acknowledged, under load and with kills.
Its one run, with three brokers, read back 42 jobs and a backlog of 200, all right.
