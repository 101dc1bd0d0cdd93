# 6603: in a group, `params` had `<TBD>` or the last run's value

State: fixed. Found by independent testing of connectors.

**Cause.** The fix of 4602 gave a rule the submitter's values, also those that follow from a file which the group had yet to make.

**Fix.** If a rule has such an input, its functions are left to the job. It costs nothing.

**Test.** `tests/cli/test_snakemake.py::test_a_workflows_own_classes_sets_modules_and_logs_are_as_at_home`.
