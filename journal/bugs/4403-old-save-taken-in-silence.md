# 4403: `rerun --resume` and `fetch --checkpoint` took an old save in silence

State: fixed. Found by independent checking of recorded histories.

**Seen.** With the runner paused for 12 s, both exited 0 with a save that was 25 s old, and `rerun` advised cancelling the job that had the rest.

**Cause.** `client/checkpoints.py exported` asked for a save, and ignored the answer.

**Fix.** They fail, and say that `hold` gives the work up. The advice to cancel says what it drops.

**Failed attempt.** Failing for every job broke `test_a_resumed_job_sees_exactly_the_checkpoint_of_a_running_held_or_cancelled_one`: a job that saves files and offers no further safe point can never be saved afresh. Such a job now gives its last safe point, with a warning.

**Cost.** A running job whose snapshots are all declined must be held before its last one can be had.

**Test.** `tests/client/test_saves.py::test_an_old_checkpoint_does_not_stand_in_for_a_save_that_failed`.
