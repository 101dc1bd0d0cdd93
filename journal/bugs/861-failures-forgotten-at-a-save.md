# 861: a save made the pool forget where a job had failed

State: fixed.

**Found by** independent testing of the fix of [405](405-broken-lab-fails-the-queue.md). A broken lab failed 6 of 6 sound jobs that saved first. And a job that always failed after a save went between two campuses 17 times, and never ended.

**Cause.** Each save cleared `faults`. The second failure then looked like the only one: to the same controller as a repeat to be believed, and to another as the first.

**Fix.** The record says how long the next instance must run to be past the failure: twice the unsaved time, and 10 s. Only a save after that clears them.

**Wrong turn.** Keeping them until the next retry would believe a job that meets two broken labs a day apart.

**Cost.** `JobRecord` has a new optional field, `faults_until`.

**Test.** `tests/site/test_site_evidence.py`: `test_a_broken_lab_fails_no_job_that_saves_first` and the one after it.
