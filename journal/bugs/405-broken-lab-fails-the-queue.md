# 405: one broken lab in a full pool failed sound jobs

State: fixed.

**Found by.** Independent testing of the controller. Twenty jobs were each tried three times in the one lab that had free slots, and failed.

**Cause.** To bound the wait, three failures on two hosts were believed wherever they were. And only the first early failure of a job's
whole life was doubted.

**Fix.** An early failure is believed only from a second lab, if the pool has one that could run the job. The count of failures starts again
when the job has run well.

**Cost.** A job that really fails stays queued, and is tried again with ever longer pauses, until another lab has a slot for it.

**Test.** `tests/site/test_site_evidence.py`.

**The rest.** A failure after ten minutes was still believed on one host's word. The limit is gone: every first failure gets a second opinion. Keeping it
for jobs with no checkpoint was considered, but those are the jobs that lose most to a broken host. So a job that really fails late repeats its work since
its last save, which is all of it if it has none. That rerun would have passed the `time_limit` and been reported as such, so the unsaved time of a
doubted attempt is not counted against the limit. `history` still shows it.
