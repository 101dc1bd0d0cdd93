# 11026: `rerun -i` could not mend a sweep's cancelled jobs

State: fixed.

**Found by** independent testing of sweeps. Once the failed rows had been mended, `rerun -i` was refused for the cancelled ones, and `rerun` alone ran them with the old script.

**Cause.** The client names the rows whose files it sends, and named those that had failed in the first array, whatever had become of them since.

**Fix.** If the array has been rerun, it sends the cancelled rows too, and the broker chooses as for any array.

**Cost.** Such a rerun may upload files of rows that do not run yet.

**Test.** `tests/cli/test_sweeps.py`.
