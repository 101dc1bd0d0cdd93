# 11797: of two rules that changed one input at once, the second failed

State: fixed before any release. It came with the first fix of [11546](11546-a-changed-input-stays-in-the-job.md), which wrote changes back.

**Found by** independent testing of the clients' fixes.

**Seen.** Two jobs each made an index in their SQLite input. The first's copy replaced the user's file, and the second's results were refused.

**Cause.** Each changes its own copy, and two copies cannot be merged.

**Fix.** Neither copy comes home. Both rules fail, whatever their order, and say what to do. As local rules they share the file.

**Failed attempt.** Running the second again on what the first had left. That missed [new files](11932-a-new-file-overwrites-homes.md) and [equal changes](11933-equal-changes-count-once.md).

**Cost.** See [11546](11546-a-changed-input-stays-in-the-job.md).

**Test.** `test_a_rule_that_changes_an_input_fails_and_harms_nothing`.
