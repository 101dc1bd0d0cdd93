# 5402: each new controller restarted the interval between saves

State: fixed.

**Found by** reading the code, and shown in the simulation: with a restart every 15 s, a job went unsaved for 35 minutes.

**Cause.** The next save was timed from when the controller met the job.

**Fix.** It is timed from the last save, by the runner's clock.

**Test.** `test_controllers_that_follow_each_other_do_not_put_a_save_off`.

**Cost.** None known.
