# 4614: removing one of an `Executor`'s jobs ended all its calls

State: fixed. Found by independent testing of batches.

**Cause.** The error of reading that job's outcome ended the dispatcher, which then discarded the others.

**Fix.** It fails only that job's calls. It costs nothing.

**Test.** `tests/cli/test_executor.py::test_a_job_that_is_removed_fails_only_its_own_call`.
