# 5521: a cancellation or a hold hid that a restore had lost output

State: fixed.

**Found by** independent testing of restores and merges. `logs` printed 30 of 300 committed lines and exited 0.

**Cause.** The warning was derived from the reason for a hold, which passes.

**Fix.** The record keeps `has_lost_end` until the job runs again. [5520](5520-restore-reruns-an-ended-job.md) sets it for a job that was on hold at the backup too.

**Test.** `tests/broker_core/test_core_lost_ends.py`.

**Cost.** None.
