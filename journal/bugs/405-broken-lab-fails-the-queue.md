# 405: one broken lab in a full pool failed sound jobs

State: partly fixed.

**Found by.** Independent testing of the controller. Twenty jobs were each tried three times in the one lab that had free slots, and failed.

**Cause.** To bound the wait, three failures on two hosts were believed wherever they were. And only the first early failure of a job's
whole life was doubted.

**Fix.** An early failure is believed only from a second lab, if the pool has one that could run the job. The count of failures starts again
when the job has run well.

**Cost.** A job that really fails stays queued, and is tried again with ever longer pauses, until another lab has a slot for it.

**Test.** `tests/site/test_site_evidence.py`.

**Still open.** A failure after ten minutes is still believed on one host's word, unless that host is already known to be at fault. A second
opinion is cheap for a job with a recent checkpoint, but would repeat up to 30 hours for one without. It was not tried.
