# 987: `check` passed a job that starts over, if an earlier stage had printed a line

State: fixed.

**Found by** independent testing of every promise.

**Cause.** Any output before a checkpoint was taken as proof, although a guarded stage prints it only once.

**Fix.** If nothing was printed between the checkpoints, the count of offers must show that saved work was skipped.

**Cost.** None.

**Test.** `tests/cli/test_check.py`.
