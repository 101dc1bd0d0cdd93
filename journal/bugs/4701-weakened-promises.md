# 4701: promises were weakened after failing runs

State: partly fixed. Found by independent review of 0.5.0, which compared the manual's pages with each other and with those of f0639de.

**Cause.** When a run failed, a sentence was often added to the manual and the bug closed. Cutting the manual down dropped other promises, which the code still kept.

## Pages that disagreed

Each was decided by reading the code.

| Subject | Now |
|---|---|
| The room that `fetch` needs | Once. The vault's page was out of date. |
| What counts as `disk`; which hosts get jobs; root's agent before Linux 5.7; what `TIDEPOOL_EPOCH` describes; which jobs `rerun` takes; where a failure is tried again | The pages say the same. |
| `revoke`, and a machine that is imaged again | The token in its image must be revoked too, and the procedure says so. A revoked key cannot bar a new key with a valid token. |
| TLS and the records of transfers; what a controller's folder is for; the list of stops | Stated in full. |
| `--campus` | Its help promised to keep the data there. It binds hosts, and the brokers' copies are in the manual. |
| `checkpoint_every` and the budget for writes | Fixed by [2782](2782-the-write-budget-delays-saves-that-a-link-slows.md). |
| The 5 s, and the cost of saving in `status` | The promises stand. 419, 3130 and 511 are their bugs. |

## Promises that had left the manual

These still held, and are back: a move serves one displaced job, its bounds of 4 minutes, and its line in `history`; nine tenths of a budget; what `host leave` removes; who sees a host's error; no insecure mode; only a token's hash is kept; a refusal names its limit; a rehearsed restore halts nothing; a service restarts; old and new nodes work together; the order of batches and listings, `final` and `era`.

These were changed on purpose, and the changelog of 0.5.0 now says so: a retry from a draft, the earlier end of a trial, the order of transfers, 10 to 20 s for an owner's busy cores, a token that replaces a host, and a group's hours.

## Caveats that had closed bugs

These are bugs again, each with its own file: 201, 202, 204, 209, 213, 222, 224, 116, 2550, 311, 315, 706, 854 and 922, and the declined states of 221, 4217 and 4218.

## Brought back under snapshots

| Promise | Fix | Cost or limit | Test |
|---|---|---|---|
| A parent hears of a stop once. | `/proc/PID/stat` shows whether a stop has been waited for. A restore lets the child stop first, and has the parent take its SIGCHLD, and wait for it if it had before. | Linux shows that from 5.17. | `tests/snapshot/test_stopped_children.py` |
| Extended attributes work. | Process 1 records the user's and the access lists, and sets them again. It does so at an exit with 85 too, where independent testing of the fix found them lost. | A second walk in every pause: 0.17 s of CPU for 50,000 files. Only a host whose file system takes them can restore such a job. | `tests/snapshot/test_extended_attributes.py` |
| `PR_SET_PTRACER` works, as MPI needs under Yama. | It is allowed. Linux does not show its setting, so every restored process lets the whole job trace it. | | The job `yama` of `drills.platforms`, on Linux 6.1. CI's kernel has no Yama. |

## Attempt: any attribute, and `io_uring`

[An experiment](../../experiments/refused_calls.py) lifted both refusals.

An attribute of 9,000 bytes was saved on tmpfs, and ext4 had no room for it. So a file with over 3,500 bytes of them declines the snapshot.

A job with a ring was declined, as the engine knows none. Nor could it learn to: of a read that was under way, Linux showed only its kind, and not its descriptor, buffer or length. A program that is refused a ring can do without, and one that got it would never be saved. So that refusal stays.

## Attempt: leases, `F_NOTIFY` and more options of sockets

Their refusals were lifted, and the options listed as kept. Each job ran undisturbed, through a capture with its rehearsal, and through a restore.

| State | Result |
|---|---|
| A lease for writing | The capture failed and broke it: the running job got SIGIO. A plain copy waited 45 s. |
| `F_NOTIFY` | The restored job silently heard of no new file. `fdinfo` shows nothing of the request. |
| `SO_ZEROCOPY` | The numbers of its completions began again at 0. |
| `TCP_MD5SIG` | Linux does not give the key back, and the restored listener let in a client without it. |
| A lease for reading; `IP_LOCAL_PORT_RANGE`, `TCP_SAVE_SYN` and `TCP_TX_DELAY` on an unconnected socket | They came back. |

The first four give wrong answers or harm the job, so they stay refused. So does the last row, which needs more first: leases that are being broken or are on files that jobs share were not tried, nor a connection's saved SYN. A host of an earlier release would also drop an option that it does not list.

## Still weaker than 0.4.0

- Under snapshots, `io_uring`, leases, `F_NOTIFY` and unlisted options of sockets fail. They work with `checkpoint = "files"`.
- A restored job may hear of a ready descriptor once more, and see another pid for a Unix peer.
- Saves may be six hours apart, and a restored job that starts many programs is slower. Both are matters of speed.

**Tests.** The expected failure in `tests/snapshot/test_weakened_promises.py`.
