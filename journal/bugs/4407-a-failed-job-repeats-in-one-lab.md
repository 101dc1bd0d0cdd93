# 4407: a job with no retries was run over and over

State: fixed.

**Found by** independent testing of clients' histories, in 14 of 32 recorded runs.

**Cause.** A failure needs a second lab's word. While the other labs were busy, the job went back to the lab where it had failed, which settled nothing.

**Fix.** `Health.spent_labs` keeps it out of that lab while another could give its word.

**Test.** `test_a_failed_job_waits_for_a_busy_lab_and_does_not_repeat_where_it_failed`.

**Cost.** Such a job waits beside free slots.

`test_a_broken_lab_fails_no_job_that_saves_first` had demanded the repeats. A second reader found that its first replacement no longer showed that many failures in one lab fail no job, so it now has both cases.

Independent testing of this fix showed one more cost. If the only other lab is drained or off, a failed job waited up to 10 minutes for it before it was retried in its own.
Now its retries come first, and only the last failure waits for the other lab. The number of runs is the same, but a broken lab can use up a job's retries while all others are away.
See `test_retries_do_not_wait_for_a_lab_that_is_away_and_the_verdict_does`.
