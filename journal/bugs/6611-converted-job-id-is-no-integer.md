# 6611: a converted array's tasks had one seed

State: fixed. Found by independent testing of connectors.

**Cause.** `SLURM_JOB_ID` was `17.0`, `17.1` and so on, which R's `set.seed` cuts to 17.

**Fix.** In an array it is a whole number of 31 bits that differs for each task.

**Test.** `tests/client/test_convert.py::test_each_task_has_a_whole_number_of_its_own_as_its_id`.
