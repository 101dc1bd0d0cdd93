# 11930: a file that a rule moved out of its input folder was destroyed

State: fixed before any release. It came with the first fix of [11546](11546-a-changed-input-stays-in-the-job.md), which wrote changes back.

**Found by** independent testing of the clients' fixes.

**Seen.** After `mv inbox/*.csv done/`, the file was in neither folder at home, and Snakemake succeeded.

**Cause.** The deletion in the input was repeated at home, while the undeclared target stayed in the job.

**Fix.** The write-back is deleted. The rule fails and names the input, and the files at home stay as they were.

**Cost.** See [11546](11546-a-changed-input-stays-in-the-job.md).

**Test.** `test_a_rule_that_changes_an_input_fails_and_harms_nothing`.
