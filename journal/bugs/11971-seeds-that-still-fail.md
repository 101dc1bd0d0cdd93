# 11971: fault seeds that still fail

State: open. Neither the product nor a check was changed for these.

**Found by** fresh seeds of `python -m drills.chaos`. 7 of 6,100 failed, over eight modes. A seed replays only on the same code.

| Commit and options | Fails | By its trace |
|---|---|---|
| 995c3764: `--seeds 163004034 --crowd --sharing` | The duty to save | A draft of 100 MB crosses an uplink at 1.5 MB/s, as in [6407](6407-crowded-seeds-still-fail.md). It fails on aac87729 too. |
| a52cb342: `--seeds 164000164 --long-jobs` | Rule 17 | The check's fault. It blames the deletion of a discarded trial's capture, which a later draft in the same host's memory had replaced. That host and the runner then lost power together. |
| a52cb342: `--seeds 164002181 --reboots --cut-offs --networks --only-snapshots` | "Cannot persist", under P1 | Before a reboot a host writes every draft in its memory that is not its running instance's. One was a delta of its own discarded trial. The imitated host forbids that order. By reading, a real one would write it whole or report that it could not, and no save counted on it. |
| a52cb342: `--seeds 164004461 --crowd --sharing` | The duty to save | A whole copy of 100 MB crosses a full link at 0.95 MB/s, as in 6407. |
| a52cb342: `--seeds 165000141 --long-jobs` | Rule 17, 475 s | **Not traced.** A reclaimed job is stranded, and starts from its save when a holder returns. A later draft is on a host whose agent had been stopped. |
| a52cb342: `--seeds 165000143 --long-jobs` | Rule 17, 30 s | **Not traced.** Just after a cut, a trial starts elsewhere beside an instance that is further ahead. |
| a52cb342: `--seeds 165000156 --long-jobs` | Rule 17, 320 s | **Not traced.** In a cut, among three reclaims, a host starts from an older origin though it has a later capture itself. |

One of the last three fails on aac87729 too. [11920](11920-two-excuses-were-too-wide.md) has two more, with `--lost-work`.

**No test.** Each depends on its seed's course.
