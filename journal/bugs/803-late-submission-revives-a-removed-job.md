# 803: an abandoned repeat of a submission brought its removed job back

State: fixed.

Found by an independent record of clients' requests, against the fix for 102.

**How it showed.** A repeat under a used key waited in a paused follower, and its caller gave up. The job was removed, and the follower then made it again.

**Cause.** A removal frees a key, but its only subject was the job.

**Fix.** The key that a removal would free is one of its subjects. It costs one more look-up.

**Test.** `test_an_abandoned_repeat_of_a_submission_does_not_follow_its_jobs_removal` in `tests/api/test_late_requests.py`.
