# Checking 0.6.0

The checks shared one machine of 32 cores, each on a few cores of its own. Each section names the commit that it ran.

## The promises

## The procedures and the upgrade

Real processes, two pools at work at a time on eight cores, while the machine's load was 45 to 90. Each etcd had `GOMAXPROCS=2`. The seeds were fresh unless a run is repeated.
**All 27 procedures passed, and so did two new ones,** `restore-twice` and `rekey`. There was not time to give each the [backlog](procedures-with-a-backlog.md).

| Code | Backlog | Passed |
|---|---|---|
| 8f5ffb14 | Yes | `restore-f0639de`, `upgrade-0.3.0` |
| 705eefdf | Yes | `restore` |
| 9fc630f3, with bb74b843 and 131991df | Yes | `restore-0.5.1`, `upgrade-0.5.1`, `restore-0.5.0`, `restore-unsalvaged`, `reinstall`, `halt-and-recover` |
| 4b60b9fd | Yes | `restore-twice` |
| 724b7908 | Yes | `restore-0.4.0`, with the seed that had failed, and `rekey` |
| 597c446a, with those two | No | `grow`, `move-one`, `move-three`, `replace-gone`, `wipe-in-turn`, `old-disk`, `first-of-two-wiped`, `first-of-two-gone`, `cold-start`, `cold-start-without`, `copied-folder`, `halt-and-put-back`, `shut-out`, `restore-0.3.0`, `upgrade-0.5.0`, `upgrade-0.4.0`, `upgrade-f0639de` |

Two runs failed first:

| Run | Cause | Change |
|---|---|---|
| `restore-0.4.0`, seed 430786 | Two new vaults were not full after 240 s, since their source sent everything twice. That is likely what `restore-f0639de` met in 0.5.1. | [They now pass files on](uplinks.md#filling-two-brokers-at-once). The drill's vault is also smaller since it releases its backlog in one command, so its pass does not measure that fix. |
| `restore-twice`, seed 353230 | After a second restore, controllers' lists are not believed ([7503](bugs/7503-later-backup-calls-running-jobs-ended.md)), so jobs are held while any host is off. | The manual now says so, and the drill releases those jobs. That seed then passed. |

**The agent that was missing after a second restore did not come back, and its cause is not known.** The script that saw it in 3 of 8 runs of 0.5.1 was not kept.
A pool of six hosts was restored twice, from a copy of one backup or from a later one, with and without salvage: 8 times on 0.5.1, and 13 on this release. Every agent ran, and was `ready` at the first look. Each procedure now ends by checking that.

### The upgrade

`drills.upgrade --old 7b7da0f5` passed as it stood, on 8f5ffb14. But it lacked much of what it was thought to check:

| It lacked | Now |
|---|---|
| A release. Old nodes read their version from the installed package, and so claimed the new one. | They name their own, and `hosts --outdated` is checked before and after. |
| Jobs of files | One offers safe points, and one exits with 85. |
| A VM | One runs throughout. A guest cannot be told when to end, so another is held at its first save, and ends on an upgraded host. |
| A queue that outlasts the upgrade by more than luck | 632 jobs wait for a drained lab. |
| A draft that is used | Its host is killed under the new controller, and it must resume from the old hosts' draft. |
| A draft that comes for certain | With 200 kB of changes, saves only just missed the budget for writes, and one traced job went back to saves after its first draft. That is likely the "want of a draft" of 0.5.1. With 8 MB, the first came after 104 to 191 s in every run. |

So changed, it passed on 2f9bba08, with 152 jobs, the 500 of an array and 200 of the backlog. Two earlier runs had stopped at mistakes in the new steps. With `--hosts-first` it passed on 3170c7bf.
A pool of 0.5.1 with three brokers is in the fixtures. One with a single broker is not: `make_pool.py` got no blob into its vault's log.

Not checked: an upgrade of the package or under systemd, and a VM under KVM.

## The scripts of known bugs, unchanged programs and random states

## The fault simulation

## A researcher's campaigns

## Desktops and keys
