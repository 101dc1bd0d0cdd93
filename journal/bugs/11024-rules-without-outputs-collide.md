# 11024: a rule without outputs removed another's running job

State: fixed. Found by independent testing of connectors.

**Seen.** The workflow failed with "was removed".

**Cause.** A job's note was named by its products, so all jobs without any shared one.

**Fix.** Those are named by their rules and wildcards.

**Test.** `test_rules_without_outputs_leave_each_others_jobs`.
