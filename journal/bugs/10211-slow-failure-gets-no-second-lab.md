# 10211: a failure that uploaded slowly got no second lab

State: fixed. A sound job could fail.

**Found by** independent testing of each kind of job. A young job exited with 1 on one host while the broker was away for 35 s, and failed for good.

**Cause.** A slow or refused end was saved as a checkpoint if the job had no other, even if it was a failure. A saved end is final, and the host cannot know whether the controller will doubt it.

**Fix.** Only an end that nothing would follow is saved: a success, a time limit, or killed leftovers. Trials go by the same rule.

**Cost.** A failed job that has no checkpoint runs again if its host is lost during the upload, or if it is released after meeting its quota. That was already so for a job that has one.

**Test.** `tests/host/test_host_core.py`: a failure that another lab may yet try is never saved as the end.
