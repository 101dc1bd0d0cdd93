# 7612: a Snakemake rule's output names `/work`

State: open. Found by independent testing of connectors.

**Seen.** `realpath {input} >manifest` brings the job's paths home.

**Weighed.** Rewriting outputs would corrupt any that says `/work` for its own reasons, and cannot reach compressed ones. A link at the home's path does not change `realpath`. A job cannot mount, so hosts would have to offer another working folder, which is a feature.

**Test.** The expected failure `test_an_absolute_path_in_an_output_is_that_of_home`.
