# 11711 to 11713: the first fixes of holds and moves lost work with no fault

State: fixed. No release has them.

**Found by** independent testing of those fixes, on real processes.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 11711 | `save` and `hold` failed at once while a move's copy crossed. | The flag for making only drafts also meant a trial that cannot be saved. | Only a trial's means that. A request calls off a copy that is on its way. |
| 11712 | A hold saved nothing if the holders were drained. | The stopped job's capture needed two labs that were not drained, though a drained holder may hold the next save. A reclaim had that fault already. | Named holders count. |
| 11713 | A healthy job was stopped for a hold as its holders fell silent, and could not go on. | Its capture was a delta, and it could make no other. | See below. |

The last two had one cause: the job was stopped before anything showed that it could be saved. So a hold now [saves first](11521-a-hold-repeats-work.md), as it always did, and stops the job only for what it did meanwhile.

The first rerun of 11711 then took minutes: the whole capture was sent over a thin link to a host with a slot, for a restore that was not to come. A hold no longer changes holders for that.

**Left.** In that rerun the hold took 11 s, of which 10 passed between the save of a draft and the next. That was not traced.

**Tests.** `tests/site/test_site_slow_moves.py`.
