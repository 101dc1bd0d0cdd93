# 4411: after a controller's restart, a pause of 30 s lost the job to a trial that was far behind

State: fixed.

**Found by** independent testing of campuses.

**Cause.** A trial takes over once it has run as long as the runner's unsaved work. A new controller counted that work from when it met the job.

**Fix.** It is counted from the save, by the runner's clock (`Job.unsaved_since`). So is the patience with a host that reaches no broker.

**Test.** `test_a_new_controller_waits_as_long_for_a_paused_runner`.

**Cost.** None known.
