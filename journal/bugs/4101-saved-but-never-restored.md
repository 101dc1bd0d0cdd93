# 4101: Nothing showed that a snapshot restores before it was called saved

State: fixed.

**Found by** independent testing of snapshots: one lost host cost saved jobs all their work.

**Fix.** [Each snapshot is rehearsed](../rehearsing-snapshots.md), where the cost is too.

**Tests.** `tests/snapshot/test_rehearsals.py`, `tests/acceptance/test_failing_restores.py`.

## The cost on a pool

4a366ebd against 136051c1, in turn, three runs each, on an idle machine of 32 cores with three hosts. Each figure is a run's median of five `save` commands on a sleeping job, in seconds. The client polls at pauses that grow by 30%, so they are coarse.

| Job | Before | After |
|---|---|---|
| Small | 0.21, 0.20, 0.14 | 0.37, 0.27, 0.37 |
| 1 GB | 1.17, 1.16, 0.89 | 1.52, 1.16, 1.52 |
| 20,000 files | 1.53, 1.16, 1.16 | 2.00, 1.51, 1.52 |
| 50 processes | 0.88, 0.88, 0.88 | 1.99, 1.51, 1.99 |

Pauses, and the 0.37 to 0.40 s of an empty job, did not change beyond their spread. Whole runs took 130, 74 and 72 CPU seconds before, and 95, 155 and 100 after. Memory and lost time were not measured.

## Hosts with lower limits

A rehearsal speaks only for its own host. Another of that platform may allow fewer open files or a smaller stack. Scripted pools, in which only the runner's lab could restore a job, showed two faults.

- **A sound lab was benched** once three of its hosts had refused that one job. A refused restore now counts against a lab only if the host has failed another submission too. The cost is that a lab which can restore nothing is benched one job later.
- **The job was held after six labs,** though the host that had rehearsed the snapshot was only off. It now waits for that host or another former holder, for up to 16 hours, and tries the others meanwhile.

That was not enough in a large pool. The record keeps 16 former holders and each failed restore adds one, so the host that had taken the snapshot was forgotten. Two facts are now recorded with each save.

| Fact | Gain by itself |
|---|---|
| The limits on open files and stack that the snapshot needs. Process 1 reads them in the pause, and hosts offer their hard ones. | Among 24 scripted hosts of which two suit, no restore fails, and `status` names the limit. On a real pool, hosts with 2,048 files or 64 MB of stack were passed over. |
| The host that took it | A job that hosts refuse for any other reason is not held while that host is untried. The old expected failure passes by this alone, unchanged. |

The limits are not part of the platform, which is under the root hash and the save's MAC: no stored checkpoint changes, and a wrong limit can only cost time. A host of 0.5.1 offers none, and is tried.
A job that is started with `--resume` or `rerun` has none recorded until its first save.

**Tests.** `tests/site/test_site_unlike_limits.py`, and `test_a_snapshot_waits_for_a_host_whose_limits_are_high_enough` in `tests/acceptance/test_unlike_hosts.py`.
