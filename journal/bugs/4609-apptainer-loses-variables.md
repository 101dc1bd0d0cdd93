# 4609: an Apptainer image lost its PYTHONPATH and the like

State: fixed.

**Found by.** Independent testing of batches.

**How it showed.** The job had the values of the pool for `PYTHONPATH`, `JAVA_TOOL_OPTIONS` and `OMP_NUM_THREADS`.

**Cause.** Apptainer's scripts set only what is unset, and the pool's defaults were set before them.

**Fix.** The defaults are unset before the scripts, and filled in after them.

**Cost.** None.

**Test.** `test_scripts_that_set_only_what_is_unset_win_over_the_pools_defaults`.
