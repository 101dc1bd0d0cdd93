# 11934: a Snakemake that was killed left inputs deleted

State: fixed before any release. It came with the first fix of [11546](11546-a-changed-input-stays-in-the-job.md), which wrote changes back.

**Found by** independent testing of the clients' fixes.

**Seen.** A rule ran `gzip -r` on an input folder of 1,500 files. Snakemake was killed while it brought that home. Some 20 files were gone, and the next run succeeded without them.

**Cause.** All deletions came before any placing, and nothing recorded that it had begun.

**Fix.** The write-back is deleted. The rule fails and names the input, and the files at home stay as they were.

**Cost.** See [11546](11546-a-changed-input-stays-in-the-job.md).

**Test.** `test_a_rule_that_changes_an_input_fails_and_harms_nothing`.
