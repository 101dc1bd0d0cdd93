# 11933: two equal changes to an input counted once

State: fixed before any release. It came with the first fix of [11546](11546-a-changed-input-stays-in-the-job.md), which wrote changes back.

**Found by** independent testing of the clients' fixes.

**Seen.** Two jobs each ran `echo ok >>tally`. It gained one line.

**Cause.** The second job's copy equalled what the first had brought home, and so passed for unchanged.

**Fix.** The write-back is deleted. The rule fails and names the input, and the files at home stay as they were.

**Cost.** See [11546](11546-a-changed-input-stays-in-the-job.md).

**Test.** `test_a_rule_that_changes_an_input_fails_and_harms_nothing`.
