# 10103: overload deleted a job's only draft

State: fixed. It cost time, and no answer.

**Found by** a review of the design: 563 times in six simulated minutes. Independent testing at the limits then lost one host, and a job started over.

**Cause.** A runner captures again only once its last capture has been answered. The one answer short of a save made that capture the draft, even if it had never left the runner, and so outlived the draft on the peer. Five places sent it.

**Fix.** The record has `skipped` beside `draft`. All five places call one function, which names a capture as the draft only if another host has it. A lost job can go on from either, and either can be saved. No number is given back, as a silent runner may return.

| Option | Verdict |
|---|---|
| Never answer a capture that has not left its host | A delta whose base is lost could then never be replaced. |
| Keep `draft` as the latest number, and add the earlier one | Hosts of 0.6.0 would delete that earlier one without a word, while the controller still counted their copy. That could break P1. |
| Keep `draft` as the peer's, and add the number | Chosen. An old host keeps more than it must, and never less. |

**Cost.** A field in the record. A runner of 0.6.0 would not take `skipped` for an answer, so it gets the old one until its host is upgraded.

**Test.** `tests/site/test_site_skips.py`.
