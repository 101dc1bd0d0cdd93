# 103: one accepted job killed every controller

State: fixed.

**Found by.** Independent testing of the API, with a `checkpoint_every` of 1e-200. Each controller that was given the campus died, and again
at each restart.

**Cause.** The planner divides by the square of the interval, which was zero as a float.

**Fix.** A controller takes any shorter interval for a millisecond, once, as it adopts the job. Refusing such a job at admission would not
have helped a ledger that already has one, and a floor in the planner alone left other divisions by the interval.
[105](105-one-job-ends-a-node.md) keeps the next such error to its job.

**Cost.** None.

**Test.** `tests/site/test_site_errors.py::test_a_job_that_asks_to_be_saved_absurdly_often_is_saved`.
