# 8508: Snakemake's outputs ignored the umask and a folder's group

State: fixed. Found by independent testing of connectors.

**Seen.** Under umask 007, in a lab's setgid folder, an output was readable by all and not the lab's.

**Cause.** The job had umask 022, and its files were renamed into place.

**Fix.** The job has the submitter's umask, and what lands in a setgid folder gets its group.

**Test.** `test_a_second_runs_files_replace_the_firsts_with_homes_umask_and_group_and_no_prefix_of_its_tools`.
