# 5101: A rehearsal took a lock that its job had let go

State: fixed.

**Found by** independent testing of the core, before any release had it. A lone process found a file of `/data` locked, skipped work, and succeeded.

**Cause.** A rehearsal has its own writable folders, but the same data, software, `/usr` and devices as the job.

**Fix.** It takes no lock or lease on a device or a read-only mount (`engine/edits/rehearsals.h`). So those locks are not rehearsed.

**Tests.** `tests/snapshot/test_rehearsals_unfelt.py`.
