# 11125: a child of a rerun stayed held when the first run was resumed

State: fixed. It is another case of [10431](10431-child-of-a-rerun-is-held-for-good.md).

**Found by** independent testing of that fix.

**Cause.** A new run was listed in the runs that it took its inputs or checkpoints from, but it settles its tasks for every earlier run. The fault simulation had copied the product's rule, so it could not object.

**Fix.** One rule for both kinds of rerun: it is listed in the last run of each of its tasks, so every earlier run leads to it. The simulation no longer follows the lists. It takes any later run of a task to stand for one that failed.

**Test.** `tests/broker_core/test_core_reruns.py`.
