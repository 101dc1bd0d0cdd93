# Procedures and upgrades on a pool with a backlog

The drills' pools held only single jobs. `drills/real/backlog.py` adds 66 finished jobs and 130 queued ones, enough to be packed, and a rerun.
From 0.5.0 on it also adds a snapshot with a draft, a sweep that a rerun has mended, and two readers of it. All is read back afterwards.

| Run | Code | Result |
|---|---|---|
| `drills.upgrade --old 4a366ebd --length 400` | 2cd7ca38 or just after | 35 jobs right, and 200 of the backlog |
| `drills.upgrade --old e6ae0a1 --length 400` | Likewise | 38 jobs right, and 197 of the backlog |
| `drills.procedures --seed 7` | ae1fca79 | All 25 passed |

`restore-0.5.0` first failed, on a job that was held as ended. The old ledger showed that it had succeeded since the backup, so the pool did as the manual says. The drill now accepts that hold for a job that may have ended, and checks its salvaged output.

The first draft took from one to nine minutes, so the drill in CI runs with `--no-backlog`. The draft is seen before the procedure starts, and may have been saved by the time of a fault.

`tests/broker_core/test_core_kinds_of_record.py` wants a decision on an upgrade, a restore, a salvage and a merge for each table, section, withdrawal, and field of a submission or a job. It failed when the table `unvouched` was added.

## On the code of 0.5.1

On 0867bc94, with seed 51, up to 13 runs at once, and a load of up to 420 on 32 cores:

| Run | Result |
|---|---|
| `grow`, `move-one`, `move-three`, `halt-and-put-back`, `halt-and-recover`, `restore`, `restore-0.5.0`, `upgrade-0.5.0`, `upgrade-f0639de` | Passed |
| `restore-f0639de` | Failed: two new brokers' vaults had not caught up after 240 s. Not traced. |
| `restore-unsalvaged` | Failed before the procedure, for want of a draft |
| `drills.upgrade --length 400`, from 4a366ebd and from e6ae0a1 | Both failed: the long jobs ended before the upgrade did |
| The other 14 procedures | Not run, or stopped for lack of time |

On 0afd77b3, changing to 74c73abe during the later runs, at a load near 110, `drills.upgrade` from e6ae0a1 passed. So did `upgrade-0.4.0`, `restore-0.5.0`, `move-one`, `move-three`, `grow`, `replace-gone`,
`first-of-two-gone`, `cold-start-without` and `shut-out`. `halt-and-recover` and `restore-unsalvaged` failed for want of a draft.

Those pools did make drafts, but another capture followed within seconds, and the drill never saw one. In one traced pool, the controller changed to saves alone after the first draft, so a save was due at once. A pool of 0.5.0 showed the same pattern.

## On e7cda6f8

Each ran once with a fresh seed, two to four at a time on six cores of a busy machine. **All 17 procedures of today's release passed,** `restore-unsalvaged` among them.
Those that begin with 0.3.0, f0639de or 0.4.0 failed or were stopped.

**The cause.** The only host with the label `reader` is off, and the ledger remembers what it offered before the upgrade, without snapshots. Since `"files"` became a name for snapshots, the upgraded pool refused
every job for that label, and its message left out the feature. Such a host must be upgraded before it can join, so its old features now rule nothing out.

**A wrong guess.** Two of those runs ended with new brokers' vaults still catching up after 240 s, at about 50 kB/s. That is a vault's floor while saves fill an uplink, so we booked half of the uplink for the filling.
The run failed as before. With the refusals mended, the log of shares showed saves taking almost none of that link, and the vaults filled at 600 kB/s. The refused submissions, repeated five times a second with their uploads, are the likely load.
The booking is `experiments/booked_vault_fill.patch`. It may yet pay where saves do fill an uplink, which was not measured.

With that mended, `restore-0.3.0` passed. On 0e51fb23, with packs and trials, so did `restore-0.5.1` and the upgrades from 0.5.1, 0.5.0, 0.4.0 and f0639de. `drills.upgrade --old 7b7da0f5` passed on bcb6132d.

| Run on 0e51fb23 | Result |
|---|---|
| `restore-0.4.0` | Failed: after its last kill, the pool took no job or saved none for 240 s. |
| `restore-0.5.0` | Failed: one job was still held for a host that might have a later save. |
| `restore-f0639de`, `upgrade-0.3.0` | Stopped for lack of time |

The held job's reason is the manual's: after a restore from an earlier release, an administrator must `release` it. The drill does that only after `broker recover`. In `restore-0.4.0` no earlier job started again, which would fit the same cause. With the drill releasing them, `restore-0.5.0` passed on b8df16bd. The other three were not run again.

The drill now releases jobs with that reason, and leaves any other hold to be judged at the end. On 47fd06c8, `restore-0.5.0` and `restore-0.4.0` each passed once, with `--no-backlog`.

## Datasets, edits and pairs

The backlog now has an edit, a replaced dataset and a bound job. `FIRST+SECOND` follows two procedures with a timed backup between them, and `--pairs N` draws such pairs. Each run below was made once, on four cores of a busy machine.

| Run | Result |
|---|---|
| `restore-twice+restore --seed 1`, with its backlog | Failed: two new brokers had not caught up in 240 s. They had copied 195 of 398 MB, which is what the default uplink allows. |
| The same with `--seed 69 --uplink 200Mbit` | Passed |
| The first eight of `--pairs 20 --seed 69 --uplink 200Mbit --no-backlog` | Seven passed. `restore-twice+restore-twice` was stopped to free the machine, while it was reading back its jobs. |
| `restore-unsalvaged` and `upgrade-0.5.1`, with `--seed 69 --no-backlog` | Passed |

The other twelve pairs were not run, nor was any other procedure with the new backlog.
