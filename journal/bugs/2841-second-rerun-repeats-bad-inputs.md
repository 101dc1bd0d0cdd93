# 2841: a second rerun went back to the inputs that the first had mended

State: fixed.

**Seen.** After `rerun 17 -i mended`, `rerun 17 --memory 1GB` ran every failed row of 17 with its first inputs, and also the rows that had since succeeded.

**Fix.** A task's latest rerun with other inputs stands for it (`broker/core/mending.py`). If the tasks that still fail last ran with different inputs, the request is refused with the rerun to do first, since an array has one spec.

**Weighed.** Skipping tasks after *any* rerun is simpler, but 0.4.0 lets a job be rerun twice. It had no `-i`, so its scripts see no change.

**Later.** A rerun that had been removed no longer counted. That is fixed with [4605](4605-rerun-uses-the-wrong-inputs.md), which also takes the simpler rule.

**Test.** `tests/cli/test_sweeps.py`.
