# 11046: an old vault that turned up did not give back a cancelled job's checkpoint

State: fixed.

**Found by** independent testing of procedures. It is of [10308](10308-second-restore-leaves-found-files-lost.md)'s kind.

**Cause.** Labels counted only for jobs that were not settled, and the first restore had given up on the export.

**Fix.** A label also counts for the last checkpoint of a stopped job that the vault lacks, within its week.

**Wrong turn.** The first fix gave the whole snapshot in place of the job's folder. A repeated cancellation names no platform, so that now comes from the label.

**Test.** `test_a_vault_that_turns_up_gives_back_a_checkpoint_that_was_given_up` in `tests/server/test_repeated_restores.py`.
