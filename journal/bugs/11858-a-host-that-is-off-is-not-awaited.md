# 11858: a host that shuts down with the only copy is awaited only briefly

State: open. It costs time, and no answer.

**Found by** `python -m drills.chaos --seeds 161000073 --long-jobs` at aac87729, which repeats 390 s. Later changes gave that seed another course, so it passes with no fix.

**Cause.** A host shuts down with no time of return. No other host can take its last capture, as they are off or full, so it leaves with that on its disk.
Once a holder returns, a trial starts from the save. It is adopted as beside a silent host: after a minute, or a tenth of the work at stake. The account of work wants 180 s for any host that left in good order.

**Not built.** A longer wait. A trial saves and shows nothing meanwhile, and a host that was shut down is seldom back within minutes.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`, which repeats 402 s.
