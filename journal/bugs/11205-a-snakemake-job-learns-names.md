# 11205: a Snakemake job learns the names of its submitter's files

State: open. No fix was tried.

**Found by** independent review of 0.6.0's records, in [the design of placeholders](../unsent-files.md#left).

**Cause.** A use of an unsent file is noticed by a placeholder of its name. So a job, and its host's administrator, get the names in scratch, in the folders above the rule's files and in each folder of `/`. Storage plugins' settings reach the job too, keys included.

**Test.** `test_a_job_does_not_learn_the_names_in_scratch` in `tests/cli/test_snakemake.py` is an expected failure.
