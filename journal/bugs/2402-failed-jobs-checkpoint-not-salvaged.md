# 2402: a restore lost the checkpoint of a job that had failed

State: fixed.

**Found by** the test of salvaged checkpoints, which failed once on a busy machine: the job came back with checkpoint 1, and not 3.

**Cause.** A save is signed together with its output. A job's end commits more output, and the save was then described with that, so its signature no longer fitted.
So the checkpoint of any job that printed something as it failed was refused. The test's job usually printed nothing after its last save.

**Fix.** An end notes in the save what output that had. Labels, hosts and controllers now describe a save through one function.

**Test.** In `tests/acceptance/test_restored_checkpoints.py` the job now always prints as it fails.
