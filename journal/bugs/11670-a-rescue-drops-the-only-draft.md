# 11670: a rescue made a reclaimed holder drop the only draft

State: fixed. It cost time, and no answer.

**Found by** a review of the design, in the fault simulation.

**Cause.** A holder that had the draft in memory was told to write it. One that may not write answered by dropping it, so that the controller would stop asking.

**Fix.** A host that is not lent is not told, and another holder gets the draft from it. A host whose write fails, as on a full disk, dropped the draft too (seed 198056 with `--long-jobs`). It now keeps it and lists it as `unwritten`, and the controller passes that host over. So controllers are upgraded before hosts, as usual.

**Test.** `tests/site/test_site_furthest_work.py`: a reclaimed holder. `tests/site/test_unparked_jobs.py`: a peer that cannot write the only draft.
