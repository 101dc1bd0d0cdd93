# 11971: fault seeds that still fail

State: open. Each trace was read, and neither the product nor a check was changed.

**Found by** fresh seeds of `python -m drills.chaos`. A seed replays only on the same code.

| Commit and options | Fails | By its trace |
|---|---|---|
| 995c3764: `--seeds 163004034 --crowd --sharing` | The duty to save | A draft of 100 MB crosses an uplink at 1.5 MB/s, as in [6407](6407-crowded-seeds-still-fail.md). It fails on aac87729 too. |
| a52cb342: `--seeds 164000164 --long-jobs` | Rule 17 | The check's fault. It blames the deletion of a discarded trial's capture, which a later draft in the same host's memory had replaced. That host and the runner then lost power together. |
| a52cb342: `--seeds 164002181 --reboots --cut-offs --networks --only-snapshots` | "Cannot persist", under P1 | Before a reboot a host writes every draft in its memory that is not its running instance's. One was a delta of its own discarded trial. The imitated host forbids that order. By reading, a real one would write it whole or report that it could not, and no save counted on it. |

**No test.** Each depends on its seed's course.
