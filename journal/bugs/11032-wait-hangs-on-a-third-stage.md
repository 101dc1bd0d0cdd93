# 11032: `wait --fail-if-held` waited for ever for a third stage

State: fixed. Found by independent testing of the commands and connectors.

**Seen.** The first stage failed, the second was held, and the third stayed `queued`.

**Cause.** Only the job itself was looked at, and only a failed parent holds a job.

**Fix.** While the job is queued, each look also goes through the jobs that it waits for, and the wait ends if one is held.

**Not chosen.** Holding every later stage: one failure would write to a whole workflow's records, and its mend again.

**Cost.** It can take one look, of ten seconds, to notice.

**Test.** `test_a_wait_for_the_third_stage_ends_when_the_first_fails`.
