# 11546: a Snakemake rule's change to its input was dropped

State: fixed for declared inputs.

**Found by** independent testing of the connectors. 0.6.0 has it too.

**Seen.** A rule with a flag file as its output ran `sed -i` on its input. The next rule counted the old lines.

**Cause.** Only outputs and logs were results.

**Fix.** The job copies each declared input that it has changed into its results. One whose content differs is put in place at home, as an `update()` output is.

**Not chosen.** Failing the rule, since the workflow is to need no change. Deleting at home an input that the job has deleted: a later rule that finds it still there has its right content.

**Cost.** Such an input takes the job's disk twice, and is fetched even if it was only touched. Of two rules that change one input at once, the second [runs again](11797-parallel-rules-on-one-input.md).

**Still open.** A change to a file that the rule does not declare stays in the job. Many workflows add a line to one shared diary, which the manual of 0.6.0 allows. Failing such rules would break them, and bringing it home as an input would run the last of n jobs n times. Neither was built. `test_a_change_to_an_undeclared_file_comes_home` is an expected failure.

**Test.** `test_a_changed_input_comes_home_and_values_that_are_named_indirectly_are_homes`.
