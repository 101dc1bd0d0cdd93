# 4602: Snakemake gave wrong results

State: fixed. Found by independent testing of connectors.

**Seen.** A `directory()` kept the last run's files, `glob` found fewer samples, and a named folder arrived empty.

**Cause.** The job worked the workflow out again from a partial folder, and results were laid over old ones.

**Fix.** The submitter's inputs, params, globals and command travel with the job, which fails if its outputs or body differ (`values.py`, `in_job.py`). Named folders are sent. Two gaps in this were 5604 and 5605.

**Cost.** Named files may take half of a job's disk.

**Test.** `tests/cli/test_snakemake.py::test_a_job_has_the_values_that_its_submitter_worked_out`.
