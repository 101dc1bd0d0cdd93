# 2307: a job that timed out with nothing saved could not be rerun with more time

State: fixed.

**Cause.** Only `--resume` took new limits, and it needs a checkpoint.

**Fix** (`broker/core/admission.py`). Every rerun takes `time_limit`, `memory` and `disk`.

**Test.** `test_a_job_that_timed_out_with_nothing_saved_is_rerun_with_more_time` in `tests/cli/test_sweeps.py`.
