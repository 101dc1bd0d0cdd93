# 5600: `save` called a job saved that was cancelled meanwhile

State: fixed. Found by independent testing of the core.

**Cause.** The broker left jobs that were over out of its answer, and the client took "none pending, none failed" for success.

**Fix.** The answer counts jobs that were stopped with a request unmet, and the client takes any rise in that count as a failure. It costs nothing.

**Test.** `tests/client/test_saves.py::test_a_job_that_is_cancelled_meanwhile_is_not_called_saved`.
