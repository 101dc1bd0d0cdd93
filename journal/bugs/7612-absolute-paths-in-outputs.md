# 7612: a Snakemake rule's output names `/work`

State: fixed. Found by independent testing of connectors.

**Seen.** `realpath {input} >manifest` brings the job's paths home.

**Weighed.** Rewriting outputs would corrupt any that says `/work` for its own reasons, and cannot reach compressed ones. A link at the home's path does not change `realpath`. A job cannot mount, so hosts would have to offer another working folder, which is a feature.

**Attempt, undone.** The job replaced `/work` with home's folder in the texts that it had made. The test passed, and two plain workflows broke. A rule that copied a file which said `/work/lab/run1` delivered other bytes, and the next rule could not open the files that a manifest listed.

**Test.** `test_an_absolute_path_in_an_output_is_that_of_home`.

**Fix.** The job's directory is mounted at its path at home. See [unsent-files](../unsent-files.md).
