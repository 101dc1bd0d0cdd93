# 943: the small results of many jobs passed their lab's budget

State: fixed.

**Found by** independent testing of the core. 150 jobs that left 0.9 MB each took 244% of the budget.

**Cause.** The controller booked nothing for a job's first 0.3 s of finishing, and a pacer lets its first blob go at once.

**Fix.** The booking of [942](942-output-passes-a-labs-budget.md), and an upload now waits its first blob's time before sending it. The worst 10 s take 81%.

**Weighed.** Paying for every blob in advance would halve the speed of output on a fast link, and four parts in flight would leave in one burst.

**Wrong turn,** found by independent testing of this fix. The advance was by the unpacked size, so 40 jobs that printed repetitive text took 106 s for 8.

**Cost.** A job with over 32 KiB of results ends at least 0.03 s later, and mostly 0.1 s.

**Test.** `tests/host/test_upload_rates.py`.
