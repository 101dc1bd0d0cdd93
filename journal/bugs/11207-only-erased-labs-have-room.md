# 11207: a job is not saved while only erased labs can hold its copies

State: open. No fix was tried.

**Found by** independent review of 0.6.0's records, in [the design of reboots](../reboots.md).

**Cause.** One of two holders must be in a lab that keeps its disks, if the pool has any. While those are off or full, no save is committed.

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.
