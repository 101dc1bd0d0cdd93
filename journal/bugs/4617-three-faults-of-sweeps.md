# 4617: three faults of sweeps

State: fixed. Found by independent testing of sweeps.

**A column called `id` broke `fetch`,** whose default folder was the template `{id}`. The default now always means the job.

**A job file refused a column of absolute paths,** as its folder was put before the template. The value now decides (`client/inputs.py row_path`).

**A second `rerun` repeated what had succeeded.** See [4605](4605-rerun-uses-the-wrong-inputs.md), also for the cost.

**Tests.** Those on a column called `id` and on a second rerun, in `tests/cli/test_sweeps.py`.
