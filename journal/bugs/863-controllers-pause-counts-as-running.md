# 863: a controller's pause counted against a job's `time_limit`

State: fixed.

**Found by** independent testing of the fix of [404](404-outage-counts-as-running-time.md). The job failed its limit of a minute after 3 s of work.

**Cause.** Its host had died as the pause began, and the time was counted up to when the controller noticed.

**Fix.** A loss that is noticed on waking is dated from the start of the pause.

**Cost.** A job whose host dies within 6 s after such a pause is not charged for the pause.

**Test.** `tests/site/test_site_evidence.py`: the last.
