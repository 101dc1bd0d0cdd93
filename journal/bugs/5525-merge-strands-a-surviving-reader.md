# 5525: a merge changed what a running reader's parent stood for

State: fixed.

**Found by** independent testing of restores and merges. At its next host loss the reader restored nowhere.

**Cause.** A rerun that came back was linked, though the pool had removed its job so that the reader went on.

**Fix.** Such a rerun comes back unlinked, whether it succeeded or failed.

**Test.** `tests/broker_core/test_core_lost_reads.py`.

**Cost.** It then stands for none of its jobs.
