# 9601: what outlived an exit with 85 was never saved

State: fixed before 0.6.0 was released.

**Found by** a job that began each step in the background and exited with 85. It lost its host twice, and had saved nothing at its end.

**Cause.** No snapshot is taken once the command has failed, and 85 counted as a failure. Until 0.6.0 the exit itself had been the save.

**Fix.** Process 1 drops its objection once the command has passed the code on, and the leftovers are saved like any others. The paths of the interrupted logs go into the snapshot, since they are noted only when the leftovers have ended.
Noting them at the exit would miss a log behind a slow filter, and would fail a job whose leftover sorts its log.

**Test.** `tests/snapshot/test_loops_with_exit_85.py`.
