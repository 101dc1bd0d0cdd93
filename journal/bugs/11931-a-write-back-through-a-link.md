# 11931: a job's private copy was written over raw data

State: fixed before any release. It came with the first fix of [11546](11546-a-changed-input-stays-in-the-job.md), which wrote changes back.

**Found by** independent testing of the clients' fixes.

**Seen.** A rule replaced a link in its input folder by a copy, and edited that. At home the link's target was overwritten.

**Cause.** Nothing was recorded for a link that became a folder, so its files were placed through the old link.

**Fix.** The write-back is deleted. The rule fails and names the input, and the files at home stay as they were.

**Cost.** See [11546](11546-a-changed-input-stays-in-the-job.md).

**Test.** `test_a_rule_that_changes_an_input_fails_and_harms_nothing`.
