# 1033: a job that began to print late missed its last save before a closing

State: fixed.

**Found by** independent testing of the fix of [942](942-output-passes-a-labs-budget.md).

**Cause.** The controller guessed the waiting output from what the job had printed up to its last save, which was nothing.

**Fix.** Once its time to leave has come, `Due` says how much output may wait: 10 s of the lab's budget. The host, which knows, brings a save forward by that. The guess stays, and is all that an older host has.

**Cost.** In that last half hour, a job that prints faster than the budget waits at its safe points sooner.

**Test.** The last of `tests/host/test_upload_rates.py` and of `tests/site/test_site_placing.py`.
