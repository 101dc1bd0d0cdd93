# 11932: a new file in an input folder overwrote the one at home

State: fixed before any release. It came with the first fix of [11546](11546-a-changed-input-stays-in-the-job.md), which wrote changes back.

**Found by** independent testing of the clients' fixes.

**Seen.** Two jobs each ran `echo N >>d/index`, which was not there at first. One line was left.

**Cause.** Only files that had been sent were checked for a conflict.

**Fix.** The write-back is deleted. The rule fails and names the input, and the files at home stay as they were.

**Cost.** See [11546](11546-a-changed-input-stays-in-the-job.md).

**Test.** `test_a_rule_that_changes_an_input_fails_and_harms_nothing`.
