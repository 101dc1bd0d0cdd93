# 11209: a move repeats the work that was done while its save was sent

State: open. No fix was tried.

**Found by** independent review of 0.6.0's records. [With 20,000 jobs](../where-the-time-goes.md#work-that-was-repeated), 555 moves repeated a median of 30 s, and 190 at worst. A scripted drain over links of 1 MiB/s repeats 72 s.

**Cause.** The job runs on while its copy queues, and then resumes from that copy.

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.
