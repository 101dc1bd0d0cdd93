# 2480: a sweep with no input files never started

State: fixed. It was in no release.

**Found** by trying odd submissions on a real pool. Every test's sweep had had inputs.

**Cause.** A controller has the broker let a host read a job's uploads only if the job has bundles to fetch, and the table was not counted among them.
The host asked for its row for ever. One that had the same table from an earlier sweep did start, which made it look like load.

**Fix.** `site/state.py` invites the host for a table too.

**Test.** `test_a_job_file_sweeps_with_no_inputs_and_a_value_is_no_glob` in `tests/cli/test_sweeps.py`.
