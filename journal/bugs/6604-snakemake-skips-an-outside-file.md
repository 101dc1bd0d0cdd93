# 6604: a file outside the project was neither sent nor refused

State: fixed. Found by independent testing of connectors.

**Seen.** `if [ -s {params.mask} ]` took the other branch for an absolute path.

**Fix.** A job fails if its command or `params` name a file that the submitter has and it lacks.

**Cost.** So does a rule that only prints such a name.

**Test.** `tests/cli/test_snakemake.py::test_a_job_fails_if_it_takes_or_names_a_file_that_it_lacks`.
