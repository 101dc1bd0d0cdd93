# 5524: `rerun --resume` gave a reader other data after a restore

State: fixed.

**Found by** independent testing of restores and merges. It read 59 lines of the old file and 191 of the new through one descriptor.

**Cause.** The check compared the parent with `gathered`, which the restore had lost or made anew.

**Fix.** A checkpoint that was made with lost results as `data` is not resumed by a rerun, after a restore or a merge.

**Test.** `tests/broker_core/test_core_lost_reads.py`.

**Cost.** None.
