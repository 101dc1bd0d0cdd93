# 6601: a rule that linked or moved an unsent file delivered zeros

State: fixed. Found by independent testing of connectors.

**Cause.** A placeholder cannot be read, but `ln` and `mv` do not read.

**Fix.** The job fails if a placeholder's inode has gained a name, or is readable and still has no blocks.

**Wrong turn.** Comparing its time too missed the link, since Snakemake touches outputs.

**Cost.** Such a rule must declare the file.

**Test.** `tests/cli/test_snakemake.py::test_a_job_fails_if_it_takes_or_names_a_file_that_it_lacks`.
