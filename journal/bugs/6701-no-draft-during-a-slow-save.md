# 6701: a job has no new draft while its save is on its way

State: open. Found by putting back a test's limit ([4702](4702-loosened-tests.md)).

On simulated links of 2 MB/s, the work that no draft or save covered after a neighbour's loss was 0.38, 0.05, 0.24 and 0.04 of the time between saves, for seeds 1 to 4. The limit had been 0.25, for seed 1.

**Cause,** as the test gives it. A job has one capture under way at a time, so a slow save holds its drafts back. That is also why the live tests of drafts cannot fill their link. `status` counts all of that work as at risk.

**Not tried.** A draft beside a save, which needs two captures in flight.

**Test.** `test_nor_does_a_slow_save_leave_more_at_risk`, an expected failure.
