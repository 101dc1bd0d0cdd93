# 6600: a `log` that is a folder replaced the user's own, with all that it held

State: fixed. Found by independent testing of connectors.

**Cause.** Every declared path was replaced whole. Snakemake empties an output, but never a folder of logs.

**Fix.** Only the files that the job wrote there come home. It costs nothing.

**Test.** `tests/cli/test_snakemake.py::test_a_workflows_own_classes_sets_modules_and_logs_are_as_at_home`.
