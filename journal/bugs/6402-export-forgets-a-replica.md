# 6402: an ended job's checkpoint was given up while its replica was off

State: fixed.

**Found by** reading the code of 0.5.0, and then shown in the simulation.

**Cause.** Only the controller knew of a replica. If it restarted, and every named host had lost its copy, the export ended for good, and the replica was deleted on its return.

**Fix.** When a job without a runner is to be exported, the ledger is told of every other host that has its checkpoint.

**Test.** `tests/site/test_site_last_chances.py`.

**Cost.** One more write for such a job. A replica that has been off since before the controller started is still unknown.
