# 5522: a merged reader got part of an array

State: fixed.

**Found by** independent testing of restores and merges. It succeeded with two of three parts, after one was removed from the pool that did not know of it.

**Cause.** A removed job counts as not needed, and only admission checked that an array was whole.

**Fix.** The merge is rehearsed, and each reader is judged against the outcome by the code that serves it. One whose array has lost a job is held.

**Test.** `tests/broker_core/test_core_lost_reads.py`.

**Cost.** A merge with unfinished readers loads the ledger once more.
