# 2580: a cancelled array could not be rerun, so its children stayed held

State: fixed.

**Found by** cancelling the first stage of a workflow, and trying to start it again.

**Cause.** `rerun` took a single cancelled job, but of an array only the failed ones.

**Fix.** If none has failed, it takes the cancelled ones. For an array with both, `--resume` takes them all.

**Test.** `tests/cli/test_workflows.py`.
