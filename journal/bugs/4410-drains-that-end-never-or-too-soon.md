# 4410: `drain --wait` never ended, or ended too soon

State: fixed.

**Found by** independent testing of campuses and of upkeep.

**Cause.** A replica was never named as a holder, even once it was one of the two. And the drain asked only whether another host had a job's platform, and not whether it could run the job.

**Fix.** Such a replica is named. The drain also checks labels, runtime, size and campuses, and counts queued jobs that resume another's snapshot.

**Test.** `test_a_drain_awaits_a_job_that_other_labs_could_resume_but_not_run`. The replica's case was checked on a real pool.

**Cost.** None known.

**Limit.** Queued single jobs that the broker has packed are not counted.
