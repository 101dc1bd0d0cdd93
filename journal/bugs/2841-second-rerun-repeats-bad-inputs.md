# 2841: a second rerun went back to the inputs that the first had mended

State: fixed.

**Seen.** After `rerun 17 -i mended`, `rerun 17 --memory 1GB` ran every failed row of 17 with its first inputs, and also the rows that had since succeeded.

**Fix.** A task's latest rerun with other inputs stands for it (`broker/core/mending.py`). If the tasks that still fail last ran with different inputs, the request is refused with the rerun to do first, since an array has one spec.

**Weighed.** Skipping tasks after *any* rerun is simpler, but 0.4.0 lets a job be rerun twice. It had no `-i`, so its scripts see no change.

**Left.** A rerun that has been removed no longer counts.

**Test.** `tests/cli/test_sweeps.py`.
