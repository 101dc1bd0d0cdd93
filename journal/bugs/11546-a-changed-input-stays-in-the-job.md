# 11546: a Snakemake rule's change to its input was dropped

State: fixed for declared inputs, whose rule now fails aloud.

**Found by** independent testing of the connectors. 0.6.0 has it too.

**Seen.** A rule with a flag file as its output ran `sed -i` on its input. The next rule counted the old lines.

**Cause.** Only outputs and logs were results.

**Fix.** The job notes a checksum for each path of its inputs whose size, time or inode has moved. The submitter compares those with its own files. If one differs, it places only the logs, and the rule fails with the file's name and what to do. No input is written over or deleted at home, even behind an output's link.

**Failed attempt.** Writing the changes back, so that the workflow would need no change: [input_write_back.patch](../../experiments/input_write_back.patch). The first version missed [links and folders](11794-a-linked-input-or-a-folder.md), and failed [parallel rules](11797-parallel-rules-on-one-input.md). The second destroyed files ([11930](11930-a-moved-file-is-destroyed.md), [11934](11934-a-cut-off-write-back.md)), wrote over others ([11931](11931-a-write-back-through-a-link.md), [11932](11932-a-new-file-overwrites-homes.md)) and lost updates ([11933](11933-equal-changes-count-once.md)). The wrong guess was that part of a job's changes can be replayed safely, file by file, on the user's only copy.

**Cost.** Such a rule must be edited, even one that only leaves an index in an input folder. It fails only after it has run. An input that was only touched is read once more on each side.

**Not counted.** Times, modes, empty folders, `__pycache__` and Snakemake's own files. Nor is deleting a whole input, as in `mv {input} {output}`: it stays at home with its right content.

**Still open.** A write in place that leaves an input's size and time as they were is not seen. A change to a file that the rule does not declare stays in the job. Many workflows add a line to one shared diary, which the manual of 0.6.0 allows, and failing such rules would break them. `test_a_change_to_an_undeclared_file_comes_home` is an expected failure.

**Tests.** `test_a_rule_that_changes_an_input_fails_and_harms_nothing`, `test_times_modes_caches_outputs_and_using_an_input_up_are_no_changes`.
